# seamline credentials team
# kubectl create secret generic seamline --from-file=team/cluster.key
# kubectl apply -f deploy/kubernetes.yaml
# kubectl exec seamline-0 -- seamline cluster create --data /var/lib/seamline/node     (once, when the pod runs)
#
# Clients in the cluster give --cluster https://seamline:7400 and a token. To grow, scale the Deployment of workers.
# To upgrade, scale both to 0, change the image, and scale them up again. Kubernetes restarts a pod whose node has left,
# so lower the replicas as soon as you have drained the last pod, and give the workers no --exit-when-idle.
apiVersion: v1
kind: Service
metadata:
  name: seamline
spec:
  # A stable name for each node, which must resolve before the node is ready: they get ready together.
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: seamline}
  ports:
    - {name: api, port: 7400}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: seamline
spec:
  serviceName: seamline
  replicas: 5
  podManagementPolicy: Parallel
  # A rolling update would run two releases side by side.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: seamline}
  template:
    metadata:
      labels: {app: seamline}
    spec:
      # Kubernetes would otherwise set SEAMLINE_PORT and the like.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: seamline}
      containers:
        - name: node
          image: seamline
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          args:
            - node
            - --data=/var/lib/seamline/node
            - --credentials=/etc/seamline/cluster.key
            - --listen=0.0.0.0:7400
            - --advertise=$(POD).seamline.$(NAMESPACE)
            - --join=seamline-0.seamline.$(NAMESPACE),seamline-1.seamline.$(NAMESPACE),seamline-2.seamline.$(NAMESPACE)
            - --machine=$(MACHINE)
            - --threads=8
            # The rest of the limit is for etcd.
            - --memory=30GiB
          ports:
            - {name: api, containerPort: 7400}
          readinessProbe:
            tcpSocket: {port: api}
          resources:
            requests: {cpu: "8", memory: 32Gi}
            limits: {memory: 32Gi}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/seamline}
            - {name: key, mountPath: /etc/seamline, readOnly: true}
      volumes:
        - name: key
          secret: {secretName: seamline, defaultMode: 288}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: seamline
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: seamline}
---
# Workers only compute, so they suit machines that can be taken back. Give them the core nodes' --store, if any.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: seamline-workers
spec:
  replicas: 0
  strategy: {type: Recreate}
  selector:
    matchLabels: {app: seamline-worker}
  template:
    metadata:
      labels: {app: seamline-worker}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400}
      # A worker hands back its work within 15 seconds of SIGTERM.
      terminationGracePeriodSeconds: 20
      containers:
        - name: node
          image: seamline
          env:
            - {name: IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          args:
            - node
            - --worker
            - --data=/var/lib/seamline/node
            - --credentials=/etc/seamline/cluster.key
            - --listen=0.0.0.0:7400
            - --advertise=$(IP)
            - --join=seamline-0.seamline.$(NAMESPACE),seamline-1.seamline.$(NAMESPACE),seamline-2.seamline.$(NAMESPACE)
            - --machine=$(MACHINE)
            - --threads=8
            - --memory=24GiB
          resources:
            requests: {cpu: "8", memory: 24Gi}
            limits: {memory: 24Gi}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/seamline}
            - {name: key, mountPath: /etc/seamline, readOnly: true}
      volumes:
        - name: data
          emptyDir: {}
        - name: key
          secret: {secretName: seamline, defaultMode: 288}
