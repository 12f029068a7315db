version: v2
clean: true
inputs:
  - directory: ../../proto
plugins:
  - local: protoc-gen-es
    out: src/wire/generated
    opt: [target=ts, import_extension=js]
  - local: [node, tools/protoc-gen-codec.mjs]
    out: src/wire/generated
    strategy: all
