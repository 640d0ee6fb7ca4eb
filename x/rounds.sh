#!/bin/bash
# One round of 10,000 batches with the switches that are given, such as POLLS_APART=1, ASYNC_THREADS=3, WAVE=100 or POLLS=100. It takes about a minute.
env "$@" target/release/splitsum bench --round --mode http2 --cores 8 --many-tasks 10000
