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
    files:
      - {src: bin/THIRD-PARTY-LICENSES, strip_parent: true}
      - "{LICENSE,NOTICE,README.md,CHANGELOG.md}"
      - "{docs,deploy}/*"
      - journal/*.md
      - api/v1/*.proto
      - clients/python/{pyproject.toml,examples/*.py,examples/*.json}
      - clients/python/sketchmix/**{.py,.bin,.typed}

nfpms:
  - formats: [deb, rpm]
    description: Federated training of sketch generators across fashion studios
    maintainer: The sketchmix authors
    license: Apache-2.0
    contents:
      - {src: deploy/*.service, dst: /usr/lib/systemd/system/}
      - {src: deploy/sysusers.conf, dst: /usr/lib/sysusers.d/sketchmix.conf}
      - {src: docs/*, dst: /usr/share/doc/sketchmix/docs/}
      - {src: journal/*.md, dst: /usr/share/doc/sketchmix/journal/}
      - {src: api/v1/*.proto, dst: /usr/share/doc/sketchmix/api/v1/}
      - {src: clients/python/pyproject.toml, dst: /usr/share/doc/sketchmix/clients/python/pyproject.toml}
      - {src: clients/python/examples, dst: /usr/share/doc/sketchmix/clients/python/examples, type: tree}
      - {src: clients/python/sketchmix, dst: /usr/share/doc/sketchmix/clients/python/sketchmix, type: tree}
      - {src: README.md, dst: /usr/share/doc/sketchmix/README.md}
      - {src: CHANGELOG.md, dst: /usr/share/doc/sketchmix/CHANGELOG.md}
      - {src: LICENSE, dst: /usr/share/doc/sketchmix/copyright}
      - {src: LICENSE, dst: /usr/share/doc/sketchmix/LICENSE}
      - {src: NOTICE, dst: /usr/share/doc/sketchmix/NOTICE}
      - {src: bin/THIRD-PARTY-LICENSES, dst: /usr/share/doc/sketchmix/THIRD-PARTY-LICENSES}
    scripts:
      postinstall: deploy/postinstall.sh

changelog:
  disable: true

release:
  github: {owner: sketchmix, name: sketchmix}
  draft: true
