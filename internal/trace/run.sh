# usage: run.sh WORKLOAD FILTER [drill flags]
rm -rf /tmp/tail4/trace; mkdir -p /tmp/tail4/trace
jq "$2" workloads/$1.json >/tmp/tail4/w.json; shift 2
./drill.bin /tmp/tail4/w.json --json --report '' "$@" 2>/tmp/tail4/err | tail -1 | jq -c '[.violations,.elections,[.windows[].write_p99_ms|round],[.upgrades[]|.active_s,.migrated_s],.all_replica_cores]'
python3 internal/trace/digest.py
