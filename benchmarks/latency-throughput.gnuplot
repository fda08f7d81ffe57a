# Run `gnuplot benchmarks/latency-throughput.gnuplot` in the repository root.
# Each row is one measurement from docs/performance.md: thousands of commits/s, and p99 in ms.
$tiller << END
4 7.6
4 8.1
4 9.1
30 20.4
30 20.2
30 38.1
49.9 38.9
50 54.3
50.1 59.9
100 90.6
100.1 86.5
100.1 117.2
142.4 489.5
136 2080.8
122.3 7372.8
121.7 4358.1
129.6 6029.3
133.8 7274.5
END
$kafka << END
4 857.6
86.6 4202.5
33.3 27410.4
END
set terminal svg size 720,400 background "white" font "sans,13"
set output "docs/images/latency-throughput.svg"
set xlabel "Thousands of commits/s"
set ylabel "p99 latency (ms)"
set xrange [0:150]
set logscale y
set grid
set key bottom right
plot $tiller title "Tiller" pointtype 7 linecolor "#1f6feb", \
     $kafka title "Kafka" pointtype 5 linecolor "#d1242f", \
     100 title "100 ms" dashtype 2 linecolor "gray40"
