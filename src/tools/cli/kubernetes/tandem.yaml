# A Tandem cluster, as `tandem init --kubernetes` wrote it. This file holds the cluster's keys: keep it private.
# You may edit it. Choose the volumes' size and class before you first apply it, since Kubernetes cannot change those.
apiVersion: v1
kind: Secret
metadata: {name: tandem-admin, namespace: "@namespace@"}
stringData:
  cluster.json: |
---
apiVersion: v1
kind: Secret
metadata: {name: tandem-authority, namespace: "@namespace@"}
stringData:
  # Every pod takes its settings from this file when it starts, and gets a name and keys of its own.
  box.toml: |
  # The authority that signs the pods' keys, and those that they trust. `tandem rotate` rewrites these.
  authority.pem: |
  trusted.pem: |
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: tandem, namespace: "@namespace@"}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: tandem, namespace: "@namespace@"}
rules:
  # To tell a restart from a scaling down.
  - {apiGroups: [apps], resources: [statefulsets, statefulsets/scale], resourceNames: [tandem], verbs: [get]}
  # The pods' register of boxes. They make it themselves, so that it outlasts these manifests as the volumes do.
  - {apiGroups: [""], resources: [configmaps], resourceNames: [@register@], verbs: [create, patch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: tandem, namespace: "@namespace@"}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: tandem}
subjects: [{kind: ServiceAccount, name: tandem, namespace: "@namespace@"}]
---
# A box takes its zone from its node's label.
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: tandem-@namespace@}
rules: [{apiGroups: [""], resources: [nodes], verbs: [get]}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: tandem-@namespace@}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: tandem-@namespace@}
subjects: [{kind: ServiceAccount, name: tandem, namespace: "@namespace@"}]
---
# Gives each box its name. Boxes must find each other before any of them is ready.
apiVersion: v1
kind: Service
metadata: {name: tandem-boxes, namespace: "@namespace@", labels: {app.kubernetes.io/name: tandem}}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: tandem}
  ports:
    - {name: clients, port: @port@}
    - {name: boxes, port: @link_port@}
---
# For clients that take only one address, and for browsers.
apiVersion: v1
kind: Service
metadata: {name: tandem, namespace: "@namespace@", labels: {app.kubernetes.io/name: tandem}}
spec:
  selector: {app.kubernetes.io/name: tandem}
  ports: [{name: clients, port: @port@}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: tandem, namespace: "@namespace@"}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app.kubernetes.io/name: tandem}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: tandem, namespace: "@namespace@", labels: {app.kubernetes.io/name: tandem}}
spec:
  replicas: @replicas@
  serviceName: tandem-boxes
  # No box is ready without the others. Updates still go one pod at a time.
  podManagementPolicy: Parallel
  updateStrategy: {type: RollingUpdate}
  # Never Delete: after a scaling to zero, or a drain that was cut short, these volumes hold the only copies.
  persistentVolumeClaimRetentionPolicy: {whenDeleted: Retain, whenScaled: Retain}
  selector: {matchLabels: {app.kubernetes.io/name: tandem}}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tandem}
    spec:
      serviceAccountName: tandem
      enableServiceLinks: false
      # The longest that `pod leave` may wait or drain. A stop usually takes seconds.
      terminationGracePeriodSeconds: 3600
      # Or the program would be process 1, which ignores SIGTERM until it has set a handler.
      shareProcessNamespace: true
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          # Two boxes on one node would fail together.
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {app.kubernetes.io/name: tandem}}
      topologySpreadConstraints:
        # DoNotSchedule is stricter, but refuses every node that names no zone.
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app.kubernetes.io/name: tandem}}
      initContainers:
        # Adds the box if it is new, and writes its configuration and keys. Only this container sees the authority.
        - name: join
          image: @image@
          command: [tandem, pod, join, --authority, /etc/tandem/authority,
                    --config, /run/tandem/box.toml, --data, /var/lib/tandem/data]
          env: &environment
            - {name: TANDEM_CLUSTER, value: /etc/tandem/admin/cluster.json}
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          resources: &resources
            requests: {cpu: @cores@, memory: @memory@}
            limits: {memory: @memory@}
          securityContext: &confinement
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tandem}
            - {name: config, mountPath: /run/tandem}
            - {name: admin, mountPath: /etc/tandem/admin, readOnly: true}
            - {name: authority, mountPath: /etc/tandem/authority, readOnly: true}
      containers:
        - name: tandem
          image: @image@
          command: [tandem, host, --config, /run/tandem/box.toml, --data, /var/lib/tandem/data]
          env: *environment
          resources: *resources
          securityContext: *confinement
          ports:
            - {name: clients, containerPort: @port@}
            - {name: boxes, containerPort: @link_port@}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tandem}
            - {name: config, mountPath: /run/tandem}
            - {name: admin, mountPath: /etc/tandem/admin, readOnly: true}
            - {name: tmp, mountPath: /tmp}
          # A box serves / even while it is out of touch, when a restart would not help.
          startupProbe:
            httpGet: {scheme: HTTPS, port: clients, path: /}
            periodSeconds: 1
            timeoutSeconds: 5
            failureThreshold: 3600
            terminationGracePeriodSeconds: 30
          livenessProbe:
            httpGet: {scheme: HTTPS, port: clients, path: /}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
            terminationGracePeriodSeconds: 30
          # Not with ?safe=true, which every box fails while any one is down.
          readinessProbe:
            httpGet: {scheme: HTTPS, port: clients, path: /v1/ready}
            periodSeconds: 1
            timeoutSeconds: 2
            failureThreshold: 2
          lifecycle:
            # Before a restart it waits for /v1/ready?safe=true. Before a scaling down it drains and removes the box.
            preStop: {exec: {command: [tandem, pod, leave, --config, /run/tandem/box.toml]}}
      volumes:
        - {name: config, emptyDir: {medium: Memory}}
        - {name: tmp, emptyDir: {}}
        - {name: admin, secret: {secretName: tandem-admin, defaultMode: 0440}}
        - {name: authority, secret: {secretName: tandem-authority, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 50Gi}}
