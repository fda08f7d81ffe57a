# Run `gnuplot benchmarks/latency-throughput.gnuplot` in the repository root.
# Each row is one step of the short runs in docs/performance.md: thousands of commits/s, and p99 in ms.
$tiller << END
4 9.0
4 9.9
4 9.4
60 19.3
60 20.7
60 21.1
100 28.2
100 29.1
100 32.3
160 42.0
160 144.4
160 42.2
200 397.3
200 74.8
196 512.0
254 251.9
236 3735.6
251 2572.3
END
$release << END
4 8.3
4 7.0
4 8.0
60 39.2
60 37.1
60 37.9
100 78.3
100 70.1
100 77.3
157 3227.7
157 2687.0
158 2555.9
END
$kafka << END
124.6 2897.9
END
set terminal svg size 720,400 background "white" font "sans,13"
set output "docs/images/latency-throughput.svg"
set xlabel "Thousands of commits/s"
set ylabel "p99 latency (ms)"
set xrange [0:275]
set logscale y
set grid
set key bottom right
plot $tiller title "Tiller" pointtype 7 linecolor "#1f6feb", \
     $release title "Tiller 0.1.0" pointtype 6 linecolor "gray40", \
     $kafka title "Kafka" pointtype 5 linecolor "#d1242f", \
     100 title "100 ms" dashtype 2 linecolor "gray40"
