# packaging/build runs this. Nothing here depends on the time, the folder, the user or the git history.
version: 2
project_name: rulebook
dist: dist/work

snapshot:
  version_template: "{{ .Env.VERSION }}"

builds:
  - &program
    id: rulebook
    binary: rulebook
    main: ./cmd/rulebook
    goos: [linux, darwin]
    goarch: [amd64, arm64]
    env: [CGO_ENABLED=0]
    flags: [-trimpath, -buildvcs=false, -pgo=packaging/release.pgo]
    ldflags: [-w] # profiles and stack traces need no DWARF
    mod_timestamp: "946684800" # the start of 2000
  - <<: *program
    id: gy
    binary: gy
    main: ./examples/lanterna/gy
  - <<: *program
    id: ccr
    binary: ccr
    main: ./examples/lanterna/gy/ccr
  - <<: *program
    id: chf
    binary: chf
    main: ./examples/lanterna/chf

archives:
  - name_template: "rulebook_{{ .Version }}_{{ .Os }}_{{ .Arch }}"
    wrap_in_directory: true
    builds_info: {owner: root, group: root, mode: 0755}
    files:
      - src: "{*.md,LICENSE*,api/rulebook.proto,deploy/alerts.yml,deploy/mirror-alerts.yml,deploy/*.service,docs/*}"
        info: &file {owner: root, group: root, mode: 0644, mtime: "2000-01-01T00:00:00Z"}
      # Every page, so that a link leads out of the package only if it leads to source code.
      - src: "journal/**.md"
        info: *file
      - src: "internal/**.md"
        info: *file
      - src: "examples/lanterna/**.{md,service,sql}"
        info: *file
      - src: "examples/{lanterna/moving-in/accounts.csv,lanterna/gy/testdata/tools/kamailio.txtar,python/call.py}"
        info: *file
      - src: dist/rules/*.wasm
        dst: examples/lanterna
        info: *file

checksum:
  name_template: SHA256SUMS
