# Clients name {{ .Release.Name }}:7400, and go on from there to the pods themselves.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  clusterIP: None
  # A node that is still warming up can already say where a task lives.
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: {{ .Release.Name }} }
  ports:
    - { name: grpc, port: 7400 }
    - { name: https, port: 7480 }
