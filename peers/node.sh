#!/usr/bin/env bash
# Becomes one process of the rival: broker-1 to 3, jobmanager, or taskmanager-1 or 2. The referee runs it, with
# $PEER_DIR for all files and $PEER_PORT as the first of ten free ports.
# KAFKA_SETTINGS and FLINK_SETTINGS hold further lines of settings, which win over those below.
set -euo pipefail
cache=$(realpath "$(dirname "$0")/.cache")
name=$1 n=${1##*-} port=$PEER_PORT tasks=${PARALLELISM:-4}
late=$(grep -c "^late_s=[1-9]" "$PEER_DIR/city.properties" || true)
mkdir -p "$PEER_DIR/$name" && cd "$PEER_DIR/$name"
collector=(-XX:+UseParallelGC) heap=(-Xms4g -Xmx4g -Xmn600m -XX:MaxTenuringThreshold=2) checkpoints="execution.checkpointing.interval: 10s"
if ((late)); then # The state grows by 45 MB a second. G1 copies no large array, and frees one as soon as it is dead.
	checkpoints='' heap=("-Xms${LATE_HEAP:-20g}" "-Xmx${LATE_HEAP:-20g}" -Xmn600m -XX:MaxTenuringThreshold=2)
	[[ $name == taskmanager-* ]] && collector=(-XX:+UseG1GC -XX:G1HeapRegionSize=1m)
fi
java=("$JAVA_HOME/bin/java" "${collector[@]}" -XX:ParallelGCThreads=4 -XX:+UseTransparentHugePages -XX:+UseCompactObjectHeaders
	-XX:CICompilerCount=4 -XX:-UseDynamicNumberOfCompilerThreads -Dorg.slf4j.simpleLogger.showDateTime=true -Dorg.slf4j.simpleLogger.dateTimeFormat=HH:mm:ss.SSS)

if [[ $name == broker-* ]]; then
	cat >settings <<-END
		process.roles=broker,controller
		node.id=$n
		controller.quorum.voters=1@127.0.0.1:$((port + 3)),2@127.0.0.1:$((port + 4)),3@127.0.0.1:$((port + 5))
		listeners=PLAINTEXT://127.0.0.1:$((port + n - 1)),CONTROLLER://127.0.0.1:$((port + n + 2))
		controller.listener.names=CONTROLLER
		log.dirs=data
		min.insync.replicas=2
		num.network.threads=1
		num.io.threads=2
		message.max.bytes=8388608
		socket.send.buffer.bytes=-1
		socket.receive.buffer.bytes=-1
		replica.socket.receive.buffer.bytes=-1
		replica.fetch.max.bytes=8388608
		# Followers fetch in batches, and a dead broker is noticed in 2 s, not 9.
		replica.fetch.min.bytes=1048576
		replica.fetch.wait.max.ms=20
		broker.heartbeat.interval.ms=500
		broker.session.timeout.ms=2000
		controller.quorum.fetch.timeout.ms=1000
		${KAFKA_SETTINGS:-}
	END
	java+=(-Xms384m -Xmx384m -cp "$cache/kafka/*:$cache/flink/dependency/slf4j-simple-1.7.36.jar")
	[[ -d data ]] || "${java[@]}" kafka.tools.StorageTool format -t GridlineRivalBrokerAAA -c settings
	exec "${java[@]}" kafka.Kafka settings
fi

# Of two lines with the same key, awk keeps the later.
awk -F: 'NF { line[$1] = $0 } END { for (key in line) print line[key] }' >config.yaml <<-END
	jobmanager.rpc.address: 127.0.0.1
	jobmanager.bind-host: 127.0.0.1
	jobmanager.rpc.port: $((port + 6))
	rest.address: 127.0.0.1
	rest.bind-address: 127.0.0.1
	rest.port: $((port + 7))
	taskmanager.host: 127.0.0.1
	taskmanager.bind-host: 127.0.0.1
	io.tmp.dirs: $PWD
	parallelism.default: $tasks
	taskmanager.numberOfTaskSlots: $tasks
	taskmanager.load-balance.mode: SLOTS
	slot.request.max-interval: 50ms
	taskmanager.cpu.cores: $tasks
	taskmanager.memory.task.heap.size: 3g
	taskmanager.memory.task.off-heap.size: 256m
	taskmanager.memory.framework.heap.size: 128m
	taskmanager.memory.framework.off-heap.size: 128m
	taskmanager.memory.managed.size: 512m
	taskmanager.memory.network.min: 128m
	taskmanager.memory.network.max: 128m
	taskmanager.memory.segment-size: 128kb
	taskmanager.memory.jvm-metaspace.size: 256m
	taskmanager.memory.jvm-overhead.min: 256m
	taskmanager.memory.jvm-overhead.max: 256m
	pipeline.object-reuse: true
	pipeline.auto-watermark-interval: 10ms
	execution.buffer-timeout.interval: 20ms
	state.backend.type: hashmap
	execution.checkpointing.mode: EXACTLY_ONCE
	$checkpoints
	execution.checkpointing.dir: file://$PEER_DIR/checkpoints
	heartbeat.interval: 250
	heartbeat.timeout: 5000
	heartbeat.rpc-failure-threshold: 1
	restart-strategy.type: fixed-delay
	restart-strategy.fixed-delay.attempts: 1000
	restart-strategy.fixed-delay.delay: 300ms
	${FLINK_SETTINGS:-}
END
java+=(--add-opens=java.base/java.{lang,util,nio}=ALL-UNNAMED -cp "$cache/flink/classes:$cache/flink/dependency/*")
if [[ $name == jobmanager ]]; then
	exec "${java[@]}" -Xmx256m org.apache.flink.container.entrypoint.StandaloneApplicationClusterEntryPoint \
		--configDir . --job-classname peer.Job "127.0.0.1:$port,127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2))" "http://127.0.0.1:$((port + 7))"
fi
exec "${java[@]}" "${heap[@]}" \
	org.apache.flink.runtime.taskexecutor.TaskManagerRunner --configDir .
