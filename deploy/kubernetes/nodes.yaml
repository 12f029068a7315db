# The nodes of one datacenter, here us-east. Run found.yaml.in for each of a new cluster's nodes first: see README.md.
apiVersion: v1
kind: Service
metadata: {name: us-east-node}
spec:
  clusterIP: None
  # Nodes must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app: berth-node, dc: us-east}
  ports: [{name: frames, port: 7701}, {name: https, port: 7700}]
---
# For clients and hosts.
apiVersion: v1
kind: Service
metadata: {name: us-east}
spec:
  selector: {app: berth-node, dc: us-east}
  ports: [{name: frames, port: 7701}, {name: https, port: 7700}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: us-east-node}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: berth-node, dc: us-east}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: us-east-node}
spec:
  serviceName: us-east-node
  replicas: 3
  # So that each pod has its node's name.
  ordinals: {start: 1}
  # A node is not ready until its peers have started.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: berth-node, dc: us-east}
  template:
    metadata:
      labels: {app: berth-node, dc: us-east}
    spec:
      # A drain takes notice_ms, and at most 10 s more.
      terminationGracePeriodSeconds: 30
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 7700, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: berth-node}
      containers:
        - name: node
          image: berth
          # Never --create, here or in an init container: a node that finds its volume empty must take it for a lost one.
          args: [node, --config, /etc/berth/$(NODE)/node.json, --data, /var/lib/berth, --log-format, json]
          env:
            - name: NODE
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
          ports: [{name: frames, containerPort: 7701}, {name: https, containerPort: 7700}]
          # A node answers only once it has read its log.
          startupProbe: {httpGet: {path: /healthz, port: https, scheme: HTTPS}, periodSeconds: 2, failureThreshold: 300}
          livenessProbe: {httpGet: {path: /healthz, port: https, scheme: HTTPS}, periodSeconds: 10, timeoutSeconds: 5, failureThreshold: 6}
          # Not /readyz, which one stopped shard turns off on every node: the service would then have none.
          readinessProbe: {httpGet: {path: /servingz, port: https, scheme: HTTPS}, periodSeconds: 1, timeoutSeconds: 2}
          # No limit on CPU: a leader that is throttled delays every call of its shard.
          resources:
            requests: {cpu: "4", memory: 8Gi}
            limits: {memory: 8Gi}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          # Whole secrets, since one that is mounted by subPath is never renewed.
          volumeMounts:
            - {name: data, mountPath: /var/lib/berth}
            - {name: node-1, mountPath: /etc/berth/us-east-node-1, readOnly: true}
            - {name: node-2, mountPath: /etc/berth/us-east-node-2, readOnly: true}
            - {name: node-3, mountPath: /etc/berth/us-east-node-3, readOnly: true}
            - {name: node-4, mountPath: /etc/berth/us-east-node-4, readOnly: true}
      volumes:
        - {name: node-1, secret: {secretName: us-east-node-1, defaultMode: 0440}}
        - {name: node-2, secret: {secretName: us-east-node-2, defaultMode: 0440}}
        - {name: node-3, secret: {secretName: us-east-node-3, defaultMode: 0440}}
        # Listed ahead, since a change here restarts every node, which must not be done while one is dead.
        - {name: node-4, secret: {secretName: us-east-node-4, defaultMode: 0440, optional: true}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
