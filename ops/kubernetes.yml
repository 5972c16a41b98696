# Nodes in Kubernetes. This has NOT been run on a cluster. `make test-image` starts the image under
# runc with the arguments below, as this user and with a read-only root, and asks the two probes.
#
#     kubectl create configmap larkspur --from-file=network.toml
#     kubectl apply -f kubernetes.yml
apiVersion: v1
kind: Service
metadata: { name: larkspur }
spec:
  # Its name resolves to the pods that are ready, and so synced.
  clusterIP: None
  selector: { app: larkspur }
  ports: [{ name: rpc, port: 8545 }]
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: larkspur }
spec:
  serviceName: larkspur
  replicas: 3
  # Otherwise each pod would wait for the whole join of the one before.
  podManagementPolicy: Parallel
  selector: { matchLabels: { app: larkspur } }
  template:
    metadata: { labels: { app: larkspur } }
    spec:
      # Otherwise the Service would set variables that begin with LARKSPUR_.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 10
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        # Otherwise every start would make the node's key readable by the group.
        fsGroupChangePolicy: OnRootMismatch
      containers:
        - name: larkspur
          image: registry.example.org/larkspur:0.5.0
          # Any pod can then call it. Add the names that clients use for it to --http-host.
          args: [run, --http=0.0.0.0:8545, --http-host=larkspur, --memory=1GiB, --log-json]
          ports:
            - { name: rpc, containerPort: 8545 }
            - { name: metrics, containerPort: 6060 }
            # For nodes outside the cluster to dial these, add hostPort: 30303 to both.
            - { name: peers, containerPort: 30303 }
            - { name: discovery, containerPort: 30303, protocol: UDP }
          livenessProbe: { httpGet: { path: /health, port: 6060 }, timeoutSeconds: 5, failureThreshold: 6 }
          readinessProbe: { httpGet: { path: /ready, port: 6060 }, periodSeconds: 5 }
          resources: { requests: { cpu: 2, memory: 4Gi } }
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
            readOnlyRootFilesystem: true
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: network, mountPath: /etc/larkspur }
      volumes: [{ name: network, configMap: { name: larkspur } }]
  volumeClaimTemplates:
    - metadata: { name: data }
      # See Sizing in docs/running/operating.md.
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 350Gi } } }
