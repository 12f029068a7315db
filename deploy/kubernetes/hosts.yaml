# An example of a datacenter's hosts. Put your own image here: this one hosts the example counter, in the namespace `default`.
apiVersion: apps/v1
kind: Deployment
metadata: {name: us-east-host}
spec:
  replicas: 3
  # New hosts are ready before old ones hand their actors over.
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 25%}
  selector:
    matchLabels: {app: berth-host, dc: us-east}
  template:
    metadata:
      labels: {app: berth-host, dc: us-east}
    spec:
      # Above BERTH_HOST_GRACE.
      terminationGracePeriodSeconds: 30
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 7700, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: host
          image: berth
          args: [host, --metrics, "0.0.0.0:7800"]
          env:
            # Raise it with every new image, and to roll back too. `kubectl rollout undo` would lower it.
            - {name: BERTH_HOST_VERSION, value: "1"}
            - {name: BERTH_HOST_GRACE, value: 20s}
            - name: BERTH_HOST_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - {name: BERTH_NODES, value: "us-east:7701"}
            - {name: BERTH_CA, value: /etc/berth-host/ca.pem}
            - {name: BERTH_TOKEN_FILE, value: /etc/berth-host/token}
          # Your own program should answer this once the SDK has said that it is ready.
          readinessProbe: {httpGet: {path: /readyz, port: 7800}, periodSeconds: 1}
          resources:
            requests: {cpu: "1", memory: 1Gi}
            limits: {memory: 1Gi} # the host takes its memory budget from this
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: credentials, mountPath: /etc/berth-host, readOnly: true}
      volumes:
        - {name: credentials, secret: {secretName: berth-host, defaultMode: 0440}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: us-east-host}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: berth-host, dc: us-east}
