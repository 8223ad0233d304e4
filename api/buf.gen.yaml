# The Go package is named here, and not in the .proto, so that the generated descriptor does not hold the module's path.
version: v2
plugins:
  - local: [go, run, google.golang.org/protobuf/cmd/protoc-gen-go]
    out: .
    opt: paths=source_relative,Mrulebook.proto=example.com/rulebook/api
  - local: [go, run, google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.6.2]
    out: .
    opt: paths=source_relative,Mrulebook.proto=example.com/rulebook/api
