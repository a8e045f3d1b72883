# One mount on each node, at /var/lib/realmfs-mount/farm. docs/containers.md says how pods use it.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: realmfs-mount
spec:
  selector:
    matchLabels: {app: realmfs-mount}
  updateStrategy: {type: OnDelete} # A new pod is a new mount, so drain the node first.
  template:
    metadata:
      labels: {app: realmfs-mount}
    spec:
      hostPID: true # Without it the mount refuses the other pods, whose processes it could not see.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      priorityClassName: system-node-critical
      tolerations: [{operator: Exists}] # Render nodes are often tainted, and no taint may evict a mount that is in use.
      terminationGracePeriodSeconds: 60
      containers:
        - name: mount
          image: realmfs:local # Any image with the static program in its PATH. It needs no shell.
          command: [realmfs, mount, /host/farm, --mkdir, "--metas=alpha:7100,beta:7100,gamma:7100,delta:7100,epsilon:7100", --credential=/etc/realmfs/render.pem, --keep-trying]
          securityContext: {privileged: true}
          volumeMounts:
            - {name: parent, mountPath: /host, mountPropagation: Bidirectional}
            - {name: sessions, mountPath: /dev/shm}
            - {name: credential, mountPath: /etc/realmfs, readOnly: true}
      volumes:
        - {name: parent, hostPath: {path: /var/lib/realmfs-mount, type: DirectoryOrCreate}}
        - {name: sessions, hostPath: {path: /dev/shm}}
        - {name: credential, secret: {secretName: realmfs-render, defaultMode: 256}}
