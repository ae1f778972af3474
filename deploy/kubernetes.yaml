# UNTESTED: this manifest has never been applied to a cluster.
# Set the image, the role, the bucket, the region and the cluster id. Create the cluster and the token first:
#   orgledger init --store s3://billing/prod
# Do not move that into an init container, where a mistyped prefix would create a second ledger.
#   kubectl create secret generic orgledger --from-literal=api-token="$(openssl rand -hex 32)"
# Both ports are plain TCP here; docs/operations.md has the TLS flags. With them, set the scheme
# of both probes to HTTPS.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: orgledger
  annotations:
    # EKS then sets AWS_ROLE_ARN and AWS_WEB_IDENTITY_TOKEN_FILE.
    eks.amazonaws.com/role-arn: arn:aws:iam::111122223333:role/orgledger
---
# By calculation, a rollout has 10 waves of 48 s: 30 for scheduling and the image pull (assumed),
# 6 for the start, 2 for the readiness probe and 10 for minReadySeconds. A wave takes 25 s more if
# the next one must wait for the old pods to exit.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: orgledger
spec:
  replicas: 3
  strategy:
    type: RollingUpdate
    # A pod drains only after another has joined, so the fleet never loses capacity.
    rollingUpdate: {maxSurge: 10%, maxUnavailable: 0}
  # Longer than a new replica's standby, so that it takes keys when an old one drains.
  minReadySeconds: 10
  selector:
    matchLabels: {app: orgledger}
  template:
    metadata:
      labels: {app: orgledger}
    spec:
      serviceAccountName: orgledger
      # Service links would add ORGLEDGER_* variables, which is the namespace of the flags.
      enableServiceLinks: false
      # Above the preStop delay plus --drain-timeout.
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: orgledger}
      containers:
        - name: replica
          image: registry.example.com/orgledger:VERSION
          args:
            - replica
            - --store=s3://billing/prod
            - --cluster-id=CLUSTER_ID  # printed by orgledger init
            - --name=$(POD_NAME)
            - --listen=0.0.0.0:7000
            - --advertise=$(POD_IP):7000  # [$(POD_IP)]:7000 in an IPv6 cluster
            - --http=0.0.0.0:8080
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            - name: ORGLEDGER_API_TOKEN
              valueFrom: {secretKeyRef: {name: orgledger, key: api-token}}
            - {name: AWS_REGION, value: us-east-1}
            # The pod sees all cores of its node but requests one, which the optimizing compiler would use up.
            - {name: JAVA_OPTS, value: "-XX:MaxRAMPercentage=50 -XX:TieredStopAtLevel=1"}
          ports:
            - {name: peer, containerPort: 7000}
            - {name: http, containerPort: 8080}
          # No CPU limit: to its peers, a throttled replica looks like a paused one.
          resources:
            requests: {cpu: "1", memory: 1Gi}
            limits: {memory: 1Gi}
          readinessProbe:
            httpGet: {path: /readyz, port: http, scheme: HTTP}
            periodSeconds: 2
          # Not /readyz: a restart does not help a replica that waits for the store.
          livenessProbe:
            httpGet: {path: /healthz, port: http, scheme: HTTP}
            initialDelaySeconds: 15
            timeoutSeconds: 5
            failureThreshold: 6
          lifecycle:
            # Lets the Service stop routing to this pod before it drains.
            preStop: {exec: {command: [sleep, "5"]}}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tmp, mountPath: /tmp}
      volumes:
        # Netty unpacks its native library here.
        - {name: tmp, emptyDir: {}}
---
# The seed of Java clients: orgledger-peers:7000.
apiVersion: v1
kind: Service
metadata:
  name: orgledger-peers
spec:
  clusterIP: None
  selector: {app: orgledger}
  ports:
    - {name: peer, port: 7000}
---
apiVersion: v1
kind: Service
metadata:
  name: orgledger
spec:
  selector: {app: orgledger}
  ports:
    - {name: http, port: 8080}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: orgledger
spec:
  maxUnavailable: 10%
  selector:
    matchLabels: {app: orgledger}
