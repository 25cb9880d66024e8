{{- if eq (empty .Values.history.bucket) (empty .Values.history.claim) }}
{{- fail "Give one of history.bucket and history.claim: all mergers and gateways must share a store of history." }}
{{- end }}
{{- if and .Values.zoneAware (not .Values.podsHaveZoneLabels) (semverCompare "<1.35.0-0" .Capabilities.KubeVersion.Version) }}
{{- fail "Before Kubernetes 1.35 a pod cannot learn its zone. See podsHaveZoneLabels and zoneAware in values.yaml." }}
{{- end }}
{{- range $role := list "coordinator" "station" "merger" "gateway" }}
{{- $values := index $.Values $role }}
{{- $hasHistory := has $role (list "merger" "gateway") }}
{{- $labels := printf "%s\napp.kubernetes.io/component: %s" (include "gridline.selector" $) $role }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
  labels: {{- $labels | nindent 4 }}
spec:
  replicas: {{ $values.replicas }}
  serviceName: {{ $.Release.Name }}
  # Nodes become ready only together. An update still replaces one pod of a role at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
      annotations: {{ toJson $.Values.podAnnotations }}
    spec:
      serviceAccountName: {{ quote $.Values.serviceAccountName }}
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      nodeSelector: {{ toJson $.Values.nodeSelector }}
      tolerations: {{ toJson $.Values.tolerations }}
      topologySpreadConstraints:
        {{- if $.Values.zoneAware }}
        # A volume stays in its first zone, so a pod waits for the third zone rather than take another.
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
        {{- end }}
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          nodeTaintsPolicy: Honor
          whenUnsatisfiable: {{ ternary "ScheduleAnyway" "DoNotSchedule" $.Values.zoneAware }}
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: {{ $role }}
          image: {{ quote $.Values.image }}
          command: [gridline, {{ $role }}]
          args:
            {{- if eq $role "station" }}
            - --id=$(INDEX)
            # Its claim admits one writer, so a pod that has the volume knows that the one before has ended.
            - --volume-id={{ $.Release.Namespace }}/data-$(POD)
            {{- else }}
            - --name={{ $role }}-$(INDEX)
            {{- end }}
            # The volume's root may hold lost+found.
            - --dir=/data/node
            - --listen=:8400
            - --http=:8410
            - --advertise=$(POD).{{ include "gridline.domain" $ }}
            - --coordinators=$(COORDINATORS)
            - --machine=$(MACHINE)
            - --machine-id=$(MACHINE)
            {{- if $.Values.zoneAware }}
            - --zone=$(ZONE)
            {{- end }}
            - --tls-ca=/secrets/ca.pem
            - --tls-cert=/secrets/{{ $role }}-$(INDEX).pem
            - --tls-key=/secrets/{{ $role }}-$(INDEX).key
            - --root-token-file=/secrets/root-token.sha256
            {{- if eq $role "coordinator" }}
            - --city=/city/city.json
            - --etcd-listen=:8402
            - --etcd-peers=$(ETCD_PEERS)
            {{- else if $hasHistory }}
            - {{ printf "--history-store=%s" (default "/history" $.Values.history.bucket) | toJson }}
            {{- end }}
            {{- range $values.flags }}
            - {{ toJson . }}
            {{- end }}
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: INDEX, valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}}
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            - {name: COORDINATORS, valueFrom: {configMapKeyRef: {name: {{ $.Release.Name }}-coordinators, key: nodes}}}
            - {name: ETCD_PEERS, valueFrom: {configMapKeyRef: {name: {{ $.Release.Name }}-coordinators, key: etcd}}}
          {{- if and $hasHistory $.Values.history.secret }}
          envFrom:
            - secretRef: {name: {{ quote $.Values.history.secret }}}
          {{- end }}
          ports:
            - {name: https, containerPort: 8410}
          # Ready means that the next node may be stopped.
          readinessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          livenessProbe:
            httpGet: {path: /livez, port: https, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 12
          resources: {{ toJson $values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: tmp, mountPath: /tmp}
            - {name: secrets, mountPath: /secrets, readOnly: true}
            {{- if eq $role "coordinator" }}
            - {name: city, mountPath: /city, readOnly: true}
            {{- else if and $hasHistory $.Values.history.claim }}
            - {name: history, mountPath: /history}
            {{- end }}
      volumes:
        - {name: tmp, emptyDir: {}}
        - {name: secrets, secret: {secretName: {{ $.Release.Name }}-{{ $role }}, defaultMode: 0440}}
        {{- if eq $role "coordinator" }}
        - {name: city, configMap: {name: {{ $.Release.Name }}-city}}
        {{- else if and $hasHistory $.Values.history.claim }}
        - {name: history, persistentVolumeClaim: {claimName: {{ quote $.Values.history.claim }}}}
        {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOncePod]
        {{- with $.Values.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote $values.storage }}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
{{- end }}
