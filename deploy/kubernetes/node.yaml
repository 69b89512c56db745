# One operator's keyper. docs/guides/containers.md has the steps, and the changes for other roles.
apiVersion: v1
kind: ConfigMap
metadata:
  name: tuvalo-node
data:
  config.toml: |
    network_file = "/keys/network.json"
    key_directory = "/keys"
    data_directory = "/data"
    peer_listen = ":7400"
    public_listen = ":7401"
    admin_listen = ":7402"
    tls_certificate_file = "/keys/tls.crt"
    tls_key_file = "/keys/tls.key"
---
apiVersion: v1
kind: Service
metadata:
  name: tuvalo-node
spec:
  type: LoadBalancer
  # A node limits each client by its address, which this policy preserves.
  externalTrafficPolicy: Local
  # A node becomes ready only after its peers have reached it.
  publishNotReadyAddresses: true
  selector: {app: tuvalo-node}
  ports:
    - {name: peer, port: 7400}
    - {name: public, port: 7401}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tuvalo-node
spec:
  serviceName: tuvalo-node
  # One key directory is one node. Never run two pods with it.
  replicas: 1
  selector:
    matchLabels: {app: tuvalo-node}
  template:
    metadata:
      labels: {app: tuvalo-node}
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 15
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: node
          image: registry.example/tuvalo:latest
          args: [keyper, run, --config, /config/config.toml]
          ports:
            - {name: peer, containerPort: 7400}
            - {name: public, containerPort: 7401}
            - {name: admin, containerPort: 7402}
          # A CPU limit would throttle the burst of work that follows each trigger.
          resources:
            requests: {cpu: "2", memory: 512Mi}
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          livenessProbe:
            httpGet: {path: /healthz, port: admin, scheme: HTTPS}
            failureThreshold: 12
          readinessProbe:
            httpGet: {path: /readyz, port: admin, scheme: HTTPS}
          volumeMounts:
            - {name: config, mountPath: /config, readOnly: true}
            - {name: keys, mountPath: /keys, readOnly: true}
            - {name: data, mountPath: /data}
      volumes:
        - name: config
          configMap: {name: tuvalo-node}
        - name: keys
          secret: {secretName: tuvalo-node, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
