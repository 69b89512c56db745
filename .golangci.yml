version: "2"
run:
  tests: true
  allow-parallel-runners: true
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, misspell, nolintlint, unconvert, usestdlibvars, wastedassign]
  settings:
    # Imports point down the layers of docs/design/architecture.md. Tests and test fixtures may import anything.
    depguard:
      rules:
        leaves:
          files: ["**/internal/{backoff,duration,jsonfields,pipeline,wakeup}/**", "!$test"]
          deny:
            - pkg: github.com/tuvalo-exchange/tuvalo
        crypto:
          files: ["**/internal/crypto/**", "!$test", "!**/*test/*.go"]
          deny:
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/wire
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/protocol
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/storage
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/compute
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/node
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/quorum
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/replication
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/keyper
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/gateway
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/registry
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/opener
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/cli
            - pkg: github.com/tuvalo-exchange/tuvalo/client
        wire:
          files: ["**/internal/wire/**", "!$test", "!**/*test/*.go"]
          deny:
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/protocol
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/storage
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/compute
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/node
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/quorum
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/replication
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/keyper
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/gateway
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/registry
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/opener
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/cli
            - pkg: github.com/tuvalo-exchange/tuvalo/client
        protocol:
          files: ["**/internal/protocol/**", "!$test", "!**/*test/*.go"]
          deny:
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/storage
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/compute
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/node
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/quorum
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/replication
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/keyper
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/gateway
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/registry
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/opener
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/cli
            - pkg: github.com/tuvalo-exchange/tuvalo/client
        storage:
          files: ["**/internal/storage/**", "!$test", "!**/*test/*.go"]
          deny:
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/compute
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/node
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/quorum
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/replication
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/keyper
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/gateway
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/registry
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/opener
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/cli
            - pkg: github.com/tuvalo-exchange/tuvalo/client
        compute:
          files: ["**/internal/compute/**", "!$test", "!**/*test/*.go"]
          deny:
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/node
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/quorum
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/replication
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/keyper
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/gateway
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/registry
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/opener
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/cli
            - pkg: github.com/tuvalo-exchange/tuvalo/client
        node:
          files: ["**/internal/node/**", "!$test", "!**/*test/*.go"]
          deny:
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/quorum
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/replication
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/keyper
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/gateway
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/registry
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/opener
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/cli
            - pkg: github.com/tuvalo-exchange/tuvalo/client
        replication:
          files: ["**/internal/{quorum,replication}/**", "!$test", "!**/*test/*.go"]
          deny:
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/keyper
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/gateway
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/registry
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/opener
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/cli
            - pkg: github.com/tuvalo-exchange/tuvalo/client
        keyper:
          files: ["**/internal/keyper/**", "!$test", "!**/*test/*.go"]
          deny:
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/gateway
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/registry
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/opener
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/cli
            - pkg: github.com/tuvalo-exchange/tuvalo/client
        gateway:
          files: ["**/internal/gateway/**", "!$test", "!**/*test/*.go"]
          deny:
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/keyper
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/registry
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/opener
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/cli
            - pkg: github.com/tuvalo-exchange/tuvalo/client
        registry:
          files: ["**/internal/registry/**", "!$test", "!**/*test/*.go"]
          deny:
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/keyper
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/gateway
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/opener
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/cli
            - pkg: github.com/tuvalo-exchange/tuvalo/client
        opener:
          files: ["**/internal/opener/**", "!$test", "!**/*test/*.go"]
          deny:
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/keyper
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/gateway
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/registry
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/cli
            - pkg: github.com/tuvalo-exchange/tuvalo/client
        public:
          files: ["${base-path}/bid/**", "${base-path}/client/**", "${base-path}/network/**", "${base-path}/proof/**", "!$test", "!**/*test/*.go"]
          deny:
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/node
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/quorum
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/replication
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/keyper
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/gateway
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/registry
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/opener
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/cli
        production:
          files: ["$all", "!**/internal/testing/**", "!**/cmd/tuvalo-bench/**", "!$test", "!**/*test/*.go"]
          deny:
            - pkg: github.com/tuvalo-exchange/tuvalo/internal/testing
  exclusions:
    generated: strict
    presets: [std-error-handling]
formatters:
  enable: [gofmt]
