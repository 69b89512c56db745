version: v2
clean: true
inputs:
  - directory: ../../api
    paths:
      - ../../api/tuvalo/v1/anchor.proto
      - ../../api/tuvalo/v1/auction.proto
      - ../../api/tuvalo/v1/auction_proof.proto
      - ../../api/tuvalo/v1/consumer.proto
      - ../../api/tuvalo/v1/gateway.proto
      - ../../api/tuvalo/v1/network.proto
      - ../../api/tuvalo/v1/node.proto
      - ../../api/tuvalo/v1/recovery.proto
plugins:
  - local: node_modules/.bin/protoc-gen-es
    out: src/generated
    opt: [target=ts, import_extension=js]
