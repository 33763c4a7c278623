# `goreleaser release --snapshot --clean` builds the archives and packages into dist/ without publishing them.
version: 2
project_name: sketchmix

before:
  hooks: [scripts/collect-licenses.sh bin/THIRD-PARTY-LICENSES]

builds:
  - main: ./cmd/sketchmix
    env: [CGO_ENABLED=0]
    flags: [-trimpath, -buildvcs=true]
    ldflags: [-s -w]
    goos: [linux, darwin, windows]
    goarch: [amd64, arm64]
    mod_timestamp: "{{ .CommitTimestamp }}"

archives:
  - formats: [tar.gz]
    format_overrides:
      - goos: windows
        formats: [zip]
    files: [LICENSE, NOTICE, {src: bin/THIRD-PARTY-LICENSES, strip_parent: true}, README.md, CHANGELOG.md, docs/*, deploy/*]

nfpms:
  - formats: [deb, rpm]
    description: Federated training of sketch generators across fashion studios
    maintainer: The sketchmix authors
    license: Apache-2.0
    contents:
      - {src: deploy/*.service, dst: /usr/lib/systemd/system/}
      - {src: deploy/sysusers.conf, dst: /usr/lib/sysusers.d/sketchmix.conf}
      - {src: docs/*, dst: /usr/share/doc/sketchmix/}
      - {src: LICENSE, dst: /usr/share/doc/sketchmix/copyright}
      - {src: NOTICE, dst: /usr/share/doc/sketchmix/NOTICE}
      - {src: bin/THIRD-PARTY-LICENSES, dst: /usr/share/doc/sketchmix/THIRD-PARTY-LICENSES}
    scripts:
      postinstall: deploy/postinstall.sh

changelog:
  disable: true

release:
  github: {owner: sketchmix, name: sketchmix}
  draft: true
