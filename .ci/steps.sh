# shellcheck shell=bash
# Runs steps with a log each, and runs lanes of steps concurrently. A failed step does not stop the others.
# shellcheck source=.ci/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"

# With fewer cores, the reserved lanes run one after another, each on all cores.
MIN_CONCURRENT_CORE_COUNT=24
FAILURE_LINE_COUNT=150

mapfile -t cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')
reserved_share=0
lane_ids=()
idle_lane_ids=()
rm -rf "$log_directory"
mkdir -p "$log_directory"
: >"$log_directory/failures"

# Usage: run_step NAME COMMAND...
run_step() {
  local name=$1 result=passed TIMEFORMAT='%0R %0U %0S' wall_s user_s system_s
  { time "${@:2}" &>"$log_directory/$name.log" </dev/null; } 2>"$log_directory/$name.time" || result=FAILED
  read -r wall_s user_s system_s <"$log_directory/$name.time"
  printf '%3d:%02d  %-6s  %-21s %5d s, %5d s of CPU time on %d cores\n' $((SECONDS / 60)) $((SECONDS % 60)) \
    "$result" "$name" "$wall_s" $((user_s + system_s)) "$(nproc)"
  [[ $result == passed ]] || echo "$name" >>"$log_directory/failures"
}

# Runs a command that calls run_step, beside the other lanes. Usage: start_lane COMMAND...
start_lane() {
  # Bash would make the lane and its programs ignore these signals.
  (trap - INT QUIT && "$@") &
  lane_ids+=($!)
}

# Like start_lane, with only the CPU time that no other lane uses. wait_for_lanes does not wait for it.
start_idle_lane() {
  (trap - INT QUIT && chrt --idle --pid 0 $BASHPID && "$@") &
  idle_lane_ids+=($!)
}

# Like start_lane, on SHARE of every 32 cores, which no other lane gets. Usage: start_reserved_lane SHARE COMMAND...
start_reserved_lane() {
  local first=$((reserved_share * ${#cores[@]} / 32)) end=$(((reserved_share + $1) * ${#cores[@]} / 32))
  ((${#cores[@]} >= MIN_CONCURRENT_CORE_COUNT)) || first=0 end=${#cores[@]}
  reserved_share=$((reserved_share + $1))
  start_lane run_on_cores "$(IFS=, && echo "${cores[*]:first:end-first}")" "${@:2}"
  ((${#cores[@]} >= MIN_CONCURRENT_CORE_COUNT)) || wait_for_lanes
}

run_on_cores() {
  taskset --cpu-list --pid "$1" $BASHPID >/dev/null
  "${@:2}"
}

wait_for_lanes() {
  for lane_id in "${lane_ids[@]}"; do
    wait "$lane_id" || echo "lane-$lane_id" >>"$log_directory/failures"
  done
  lane_ids=() reserved_share=0
}

wait_for_all_lanes() {
  lane_ids+=("${idle_lane_ids[@]}") idle_lane_ids=()
  wait_for_lanes
}

# Prints the failed Rust tests and the last lines of each failed step's log, and exits with 1 if a step has failed.
exit_with_report() {
  local name failures
  mapfile -t failures <"$log_directory/failures"
  for name in "${failures[@]}"; do
    echo $'\n'"== $name failed. From $log_directory/$name.log:"
    # `cargo test` prints a failure before the output of its later test programs.
    sed -n '/^failures:$/,/^test result:/p' "$log_directory/$name.log" || true
    tail -n "$FAILURE_LINE_COUNT" "$log_directory/$name.log" || true
  done
  echo $'\n'"Ended after $SECONDS s. Failed steps: ${failures[*]:-none}"
  exit $((${#failures[@]} > 0))
}
