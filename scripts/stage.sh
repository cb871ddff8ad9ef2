# Sourced by scripts/test and .ci/run.

# run_stage NAME COMMAND...: runs the command, prints its duration, and returns its exit code.
run_stage() {
  local name=$1 start_time=$SECONDS exit_code=0
  shift
  "$@" || exit_code=$?
  echo "stage '$name': exit code $exit_code after $((SECONDS - start_time)) s" |
    tee -a "${STAGE_SUMMARY_FILE:-/dev/null}"
  return "$exit_code"
}
