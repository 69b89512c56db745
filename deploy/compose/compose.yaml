# One operator's node. docs/guides/containers.md has the steps.
services:
  node:
    image: ${TUVALO_IMAGE:-tuvalo:latest}
    command: ${TUVALO_ROLE:-keyper} run --config /node/config.toml ${TUVALO_ARGUMENTS:-}
    restart: always
    stop_grace_period: 15s
    ports: ["7400:7400", "7401:7401"]
    volumes:
      # The output of "tuvalo node init", with network.json, the certificate and an empty directory "data".
      - ./node:/node:ro
      - ./node/data:/node/data
    read_only: true
    cap_drop: [ALL]
    security_opt: ["no-new-privileges:true"]
    ulimits:
      nofile: 65536
      # Secret shares must not reach the disk through a core dump.
      core: 0
