# Packet loss

## Problem

With [BBR](congestion-control.md), 1% of loss no longer limits TCP's throughput, but every lost packet still delays its stream by a round trip.
A piece of 300 kB has 210 packets, so 88% of them lose one, and waiting for only 2t+1 pieces hides nothing. A hop took about three times as long.

## Method

`quorate-bench lossy` runs the cluster in a network namespace of its own. Each organization has a TUN device, whose thread delays each packet, drops 1% at random, and
applies the bandwidth caps with first-in, first-out queues of 100 ms. The MTU is 1,500. The kernel of the test machines has no `netem`.
The reference is the same network without loss. `--block-udp both` gives the figures for TCP alone.
