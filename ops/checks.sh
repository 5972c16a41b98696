# What the tests in shell share. They keep their logs in $work, and a network's process in $lab.
# shellcheck shell=bash disable=SC2154 # the tests set those two
passed=0

# check CLAIM COMMAND...: ends the test unless the command succeeds.
check() {
    local claim=$1
    shift
    if ! "$@" >"$work/check.log" 2>&1; then
        tail -n 20 "$work"/*.log
        echo "FAILED: $claim"
        exit 1
    fi
    echo "ok: $claim"
    passed=$((passed + 1))
}

# eventually COMMAND...: repeats the command until it succeeds, while the network is up.
eventually() {
    local deadline=$((SECONDS + 120))
    until "$@"; do
        ((SECONDS < deadline)) && kill -0 "$lab" || return 1
        sleep 0.2
    done
}
