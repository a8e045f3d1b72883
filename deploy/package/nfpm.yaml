# Describes both the .deb and the .rpm. scripts/package sets the variables.
name: realmfs
version: ${VERSION}
version_schema: none
arch: ${ARCHITECTURE}
maintainer: The realmfs authors <realmfs@users.noreply.github.com>
license: Apache-2.0
section: admin
priority: optional
description: |-
  distributed file system with instant, consistent snapshots
  The servers, the mount and the tools, in one static program. Nothing runs
  until it is configured: see /usr/share/doc/realmfs/docs/install.md.
umask: 0o022

overrides:
  deb:
    depends: [passwd]
    suggests: [fuse3, logrotate, openimageio-tools, prometheus]
  rpm:
    depends: [shadow-utils]
    suggests: [fuse3, logrotate]

scripts:
  postinstall: deploy/package/postinst
  preremove: deploy/package/prerm
  postremove: deploy/package/postrm

contents:
  - {src: "${BUILT}/realmfs", dst: /usr/bin/realmfs, expand: true}
  - {src: deploy/systemd/server.conf, dst: /etc/realmfs/server.conf, type: config|noreplace}
  - {src: deploy/systemd/cache.conf, dst: /etc/realmfs/cache.conf, type: config|noreplace}
  - {src: deploy/package/logrotate, dst: /etc/logrotate.d/realmfs, type: config|noreplace}
  - {src: deploy/prometheus/*, dst: /usr/share/realmfs/}
  - {src: deploy/grafana/*, dst: /usr/share/realmfs/}
  - {src: deploy/kubernetes/*, dst: /usr/share/realmfs/}
  - {src: deploy/samba/*, dst: /usr/share/realmfs/}
  - {src: README.md, dst: /usr/share/doc/realmfs/README.md}
  - {src: CHANGELOG.md, dst: /usr/share/doc/realmfs/CHANGELOG.md}
  - {src: docs, dst: /usr/share/doc/realmfs/docs, type: tree}
  - {src: journal, dst: /usr/share/doc/realmfs/journal, type: tree}
  - {src: CONTRIBUTING.md, dst: /usr/share/doc/realmfs/CONTRIBUTING.md}
  - {src: deploy/restic/*, dst: /usr/share/realmfs/}
  - {src: deploy/flamenco/*, dst: /usr/share/realmfs/}
  - {src: deploy/opencue/*, dst: /usr/share/realmfs/}
  - {src: deploy/deadline/*, dst: /usr/share/realmfs/}
  - {src: LICENSE, dst: /usr/share/doc/realmfs/LICENSE}
  - {src: "${BUILT}/bash", dst: /usr/share/bash-completion/completions/realmfs, expand: true}
  - {src: "${BUILT}/fish", dst: /usr/share/fish/vendor_completions.d/realmfs.fish, expand: true}

  - {packager: deb, src: /usr/bin/realmfs, dst: /sbin/mount.realmfs, type: symlink}
  - {packager: deb, src: deploy/systemd/realmfs-*, dst: /lib/systemd/system/}
  - {packager: deb, src: "${BUILT}/zsh", dst: /usr/share/zsh/vendor-completions/_realmfs, expand: true}

  - {packager: rpm, src: ../bin/realmfs, dst: /usr/sbin/mount.realmfs, type: symlink}
  - {packager: rpm, src: deploy/systemd/realmfs-*, dst: /usr/lib/systemd/system/}
  - {packager: rpm, src: "${BUILT}/zsh", dst: /usr/share/zsh/site-functions/_realmfs, expand: true}
  # An .rpm removes only the directories that it lists.
  - {packager: rpm, dst: /etc/realmfs, type: dir}
  - {packager: rpm, dst: /usr/share/realmfs, type: dir}
  - {packager: rpm, dst: /usr/share/doc/realmfs, type: dir}
