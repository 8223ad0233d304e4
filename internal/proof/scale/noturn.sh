#!/bin/bash
# Usage: noturn.sh BINARY MODULES verify|measure|steady. Fields of a step: path:traffic:block:thousands of calls.
run="$1 noturn -modules $2"
if [ $3 = verify ]; then
	s() { echo $1:usual:4096:80,$1:half:1200:40,$1:hot:4096:24,unguessed:1,$1:half:4096:40,$1:hot:1200:24,upgrade,$1:usual:1200:48,$1:half:4096:48,unguessed:0,$1:usual:4096:160,$1:usual:1200:40,$1:usual:1200:40; }
	v() { $run -verify -accounts 300000 -workers $2 -steps $3 2>&1 | head -30 | sed "s/^/$1 /"; }
	{ v serial 1 $(s today) & v fast8 8 $(s fast) & v fast3 3 $(s fast) & v plant-keys 3 plant:1,fast:usual:4096:80 & v plant-ids 3 plant:2,fast:usual:4096:80 & wait; } | sort -s -k4,4n -k1,1
	exit
fi
if [ $3 = steady ]; then
	steps=$(printf 'fast:usual:4096:1000,%.0s' {1..10})$(printf 'fast:usual:4096:300,%.0s' {1..16})
	for w in 16 8 4 8 4 16 4 16 8; do steps+=workers:$w,fast:usual:4000:60,$(echo fast:{usual,half}:{4096,1200}:300 {thin,spin,today}:usual:4096:240 | tr ' ' ,),; done
	exec $run -accounts 10000000 -workers 16 -steps ${steps%,}
fi
steps=$(printf 'fast:usual:4096:300,%.0s' {1..9})
for w in 16 8 4; do steps+=workers:$w,fast:usual:4096:40,$(echo {fast,thin}:{usual:4096,usual:1200,half:4096}:300 fast:half:1200:300 today:usual:4096:200 fast:hot:{4096,1200}:80 thin:hot:4096:80 spin:usual:4096:300 | tr ' ' ,),; done
steps+=workers:1,fast:usual:4096:120,fast:usual:1200:120,fast:half:4096:80,fast:hot:4096:80,thin:usual:4096:120,workers:16,upgrade,fast:usual:4096:200
for w in 16 8 4; do steps+=,workers:$w,fast:usual:4096:40,$(echo fast:{usual:4096,usual:1200,half:4096}:300 fast:hot:4096:80 thin:usual:4096:300 today:usual:4096:200 | tr ' ' ,); done
$run -accounts 10000000 -workers 16 -steps $steps,workers:1,fast:usual:4096:80,thin:usual:4096:80
