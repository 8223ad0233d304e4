# shellcheck shell=bash
# Runs checks side by side, each on the cores of its lane, and reports their times.

cores=$(nproc)
mapfile -t allowed < <(taskset -cp $$ | sed 's/.*: //' | tr , '\n' | while IFS=- read -r low high; do seq "$low" "${high:-$low}"; done)

# spare_the_disk keeps the builds in memory, if they could leave the tests' replicas under the 5 GiB that an archive needs.
spare_the_disk() {
	local free memory
	free=$(df --output=avail -BG "${work:?}" | tr -dc 0-9) memory=$(awk '/^MemAvailable/ { print int($2 / 2^20) }' /proc/meminfo)
	echo "There are $free GiB free on the disk, and $memory GiB of memory."
	if ((free < 30 && memory > 80)) && mount -t tmpfs -o size=32G tmpfs "$work"; then
		export GOCACHE=$work/go-cache
	fi
}

# side_by_side says whether there are enough cores to share out. With fewer, one step runs at a time, on them all.
side_by_side() { ((cores >= 16)); }

# start runs a command in the background. `wait` joins it.
start() {
	if side_by_side; then "$@" & else "$@"; fi
}

# on FROM TO COMMAND starts a command on a share of the cores, given in 32nds.
on() { start pinned "$@"; }

pinned() {
	local first=$(($1 * cores / 32)) beyond=$(($2 * cores / 32))
	if side_by_side; then
		taskset -cp "$(IFS=, && echo "${allowed[*]:first:beyond-first}")" $BASHPID >/dev/null
	fi
	"${@:3}"
	wait
}

# step NAME COMMAND runs one check, and prints its output when it ends. A failure stops no other check.
step() {
	local name=$1 began=$SECONDS verdict=ok log wall user system TIMEFORMAT='%0R %0U %0S'
	[[ $name =~ ${STEPS:-.} ]] || return 0
	log=$(mktemp -p "${work:?}")
	{ time "${@:2}" >"$log" 2>&1; } 2>"$log.time" || verdict=FAILED
	if ran_no_test "$log"; then
		verdict=FAILED
	fi
	read -r wall user system <"$log.time"
	{
		flock 3
		echo "=== $name: ${*:2}"
		grep -v '\[no test files\]$' "$log" || true
		printf '%-6s %-28s %7d %7d %11d\n' "$verdict" "$name" "$began" "$wall" $((user + system)) | tee -a "$work/steps"
		[[ $verdict == ok ]] || gist "$name" "$log" >>"$work/failures"
		[[ $verdict == ok ]] || trace "$name" "$log" >>"$work/traces"
	} 3>"$work/lock"
}

# gist NAME LOG prints the start of a step's first failure, for readers who get only the end of the output.
gist() {
	echo "=== $1 failed:"
	{ grep -m1 -A60 -E -e '--- FAIL|^panic:|^fatal error:|DATA RACE' "$2" || tail -n 20 "$2"; } | cut -c1-200
	grep -E 'FAIL: |^FAIL.' "$2" | head -n 10 | cut -c1-200
}

# trace NAME LOG prints the first panic, fatal error or data race in a step's output, of a test or of a program that it started.
trace() {
	local found
	found=$(grep -m1 -A50 -E '^\s*(panic: |fatal error: |WARNING: DATA RACE|unexpected fault |SIG[A-Z]+: )' "$2") || return 0
	printf '=== %s crashed:\n%s\n' "$1" "$found" | cut -c1-200
}

# ran_no_test says whether a log is of a go test whose pattern matched nothing.
ran_no_test() { grep -q '^ok.*\[no tests to run\]$' "$1" && ! grep -q '^ok.*[0-9]s$' "$1"; }

# report lists the steps, and fails if one did, or if fewer ended than the number given.
report() {
	[[ -s $work/steps ]] || { echo "FAILED: no step ran" && return 1; }
	printf '\n%-6s %-28s %7s %7s %11s\n' '' step 'began s' 'took s' 'processor s'
	sort -k3,3n "$work/steps"
	if grep -q ^FAILED "$work/steps"; then
		cat "$work/failures" "$work/traces"
		echo "FAILED, after $SECONDS s"
		return 1
	fi
	if [[ -z ${STEPS:-} ]] && (($(wc -l <"$work/steps") != $1)); then
		echo "FAILED: not all of the $1 steps ended"
		return 1
	fi
	echo "all passed, in $SECONDS s"
}
