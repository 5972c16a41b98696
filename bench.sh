#!/bin/bash
# bench.sh build | main | ideas. ../start is 0.3.0, and ../candidate has the switches.
R=$(cd ..; pwd); OLD=$R/start/target/release/examples/following; NEW=$R/candidate/target/release/examples/following
D=/dev/shm/f; mkdir -p $D/tmp; export TMPDIR=$D/tmp
roots(){ case $1 in *20k) echo 120;; *) echo 1200;; esac; }
if [ $1 = build ]; then
  for c in s2k:2000:1.0 u2k:2000:0.0 s20k:20000:1.0 u20k:20000:0.0; do IFS=: read n k s <<<$c
    printf 'seed = 7\ntimeout = "30m"\nclient_reads = false\n[state]\naccounts = 10_000_000\ncontracts = 1_500_000\nslots = 40_000_000\ngiants = [7_500_000]\ncodes = 25_000\n[chain]\nroot_interval = "500ms"\nretained_roots = 128\nchanges_per_root = %s\nhot_skew = %s\n[[peers]]\nname = "good"\ncount = 1\n' $k $s > $D/$n.toml
  done
  (cd $R/candidate; cargo build -q --release --example following && $NEW $D/s2k.toml $D/new $D/none --roots 1) &
  cd $R/start; cargo build -q --release --example following && $OLD $D/s2k.toml $D/old $D/none0 --roots 1
  for n in s2k u2k s20k u20k; do $OLD $D/$n.toml $D/old $D/$n.blocks --roots $(roots $n) & done
  wait; df -h /dev/shm; ls $D/new/00000001.log $D/u20k.blocks $NEW; exit 0
fi
# row NAME CORES PROGRAM STATE CASE FLAGS [SWITCH=VALUE]
row(){ r=$(roots $5); o=$(env $7 taskset -c $2 $3 $D/$5.toml $D/$4 $D/$5.blocks --roots ${N:-$r} --every $((${N:-$r}/3)) --unshared $6 2>&1) || o="FAILED $(tail -c 150 <<<$o)"
  echo "$5 $1: $(sed -n 's/^to [0-9]*: \([0-9]*\)... changes a second; each \([0-9.]*\) µs, \([0-9.]*\) reads.* \([0-9]*\) written.*/\2us,\1k/p;/FAILED/p' <<<$o | tr '\n' ' ')"; }
{ if [ $1 = main ]; then
  c=0; for n in s2k u2k s20k u20k; do
    row old $c $OLD old $n & row pread $((c+2)) $NEW new $n & row map $((c+4)) $NEW new $n --map & c=$((c+6))
  done; wait
  row 4old 0-3 $OLD old s20k & row 4pread 4-7 $NEW new s20k & row 4map 8-11 $NEW new s20k --map &
  row 4map-unshared 12-15 $NEW new s20k --map SHARE=0 & row 4old 16-19 $OLD old u20k & row 4map 20-23 $NEW new u20k --map & wait
else
  N=60; c=0
  for x in general::FLAT=0 flat::X=1 held::HOLD=1 map:--map:X=1 map-nowarm:--map:STEPS=0 map-1warm:--map:STEPS=1 map-48:--map:CHUNK=48; do
    IFS=: read n f e <<<$x; row $n $c $NEW new s20k "$f" $e & c=$((c+2))
  done
  row f12-old 14 $OLD old s20k & row f12-before 16 $NEW old s20k "" "FLAT=0 HINT=0" & row f12-hint 18 $NEW old s20k "" FLAT=0 &
  row f12-flat 20 $NEW old s20k & row f12-map 22 $NEW old s20k --map & wait
fi; } | sort
