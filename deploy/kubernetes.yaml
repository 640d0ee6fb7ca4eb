# One cluster of three nodes, in either role. docs/guides/kubernetes.md says how to use it.
apiVersion: v1
kind: Service
metadata:
  name: splitsum-nodes
spec:
  clusterIP: None
  # Nodes become ready only once they have found each other.
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: splitsum }
  ports:
    - { name: admin, port: 8444 }
    - { name: metrics, port: 8445 }
    - { name: cluster, port: 8446 }
---
apiVersion: v1
kind: Service
metadata:
  name: splitsum
spec:
  type: LoadBalancer
  selector: { app.kubernetes.io/name: splitsum }
  ports:
    - { name: dap, port: 443, targetPort: dap }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: splitsum
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: splitsum }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: splitsum
spec:
  replicas: 3
  serviceName: splitsum-nodes
  # No node is ready alone, so none may wait for another to be.
  podManagementPolicy: Parallel
  # In an update, the next node stops only once this one has held its copies for a while.
  minReadySeconds: 30
  selector:
    matchLabels: { app.kubernetes.io/name: splitsum }
  template:
    metadata:
      labels: { app.kubernetes.io/name: splitsum }
    spec:
      terminationGracePeriodSeconds: 70
      automountServiceAccountToken: false
      # The Services would otherwise set variables that begin with SPLITSUM_.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 999
        runAsGroup: 999
        fsGroup: 999
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app.kubernetes.io/name: splitsum }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app.kubernetes.io/name: splitsum }
      containers:
        - name: splitsum
          # Build it from the Dockerfile, and name your own registry here.
          image: splitsum:0.9.0
          args:
            - start
            - --secrets=/etc/splitsum/secrets
            - --dir=/etc/splitsum/keys
            - --data-dir=/var/lib/splitsum/data
            - --witness-dir=/var/lib/splitsum-witness/node
            - --name=$(POD)
            - --host=$(POD).splitsum-nodes
            - --zone=$(ZONE)
            # Pods join through this port, whether or not their addresses are private.
            - --admin-listen=:8444
            - --metrics-listen=:8445
          env:
            - name: POD
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            # Where pods do not get this label, it is empty, and each counts as a zone of its own.
            - name: ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
            # For commands that `kubectl exec` runs.
            - { name: SPLITSUM_PROFILE, value: /etc/splitsum/secrets/admin.toml }
          ports:
            - { name: dap, containerPort: 8443 }
            - { name: admin, containerPort: 8444 }
            - { name: metrics, containerPort: 8445 }
            - { name: cluster, containerPort: 8446 }
          # There is no liveness probe: a restart mends nothing that makes a node wait.
          readinessProbe:
            httpGet: { path: /readyz, port: metrics }
            periodSeconds: 3
            timeoutSeconds: 3
          resources:
            requests: { cpu: "2", memory: 2Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: secrets, mountPath: /etc/splitsum/secrets, readOnly: true }
            - { name: keys, mountPath: /etc/splitsum/keys }
            - { name: data, mountPath: /var/lib/splitsum }
            - { name: witness, mountPath: /var/lib/splitsum-witness }
      volumes:
        - name: secrets
          secret: { secretName: splitsum, defaultMode: 0440 }
  volumeClaimTemplates:
    # It is apart from the data, so that a copy of that does not hold its key.
    - metadata: { name: keys }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: 1Gi } }
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: 100Gi } }
    # Leave it out of every snapshot and backup: it shows when the data is an old copy. Each acknowledgement waits for its sync.
    - metadata: { name: witness }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: 1Gi } }
