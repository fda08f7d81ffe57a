# Run `gnuplot benchmarks/latency-throughput.gnuplot` in the repository root.
# Each row is one step of the runs in docs/performance.md: thousands of commits/s, and p99 in ms.
$tiller << END
4 7.7
4 7.1
4 8.0
50 46.1
50 36.9
50 44.3
100.4 97.3
100.2 79.4
100 91.7
120.1 122.4
120.4 109.1
119.6 100.9
138.5 286.7
140 140.3
142.6 374.8
161.5 1900.5
159.4 933.9
158.8 321.5
164 5079
151.9 6324.2
154.8 4980.7
END
$kafka << END
4.1 754.2
89.1 4034.6
98.6 3471.4
91.2 3905.5
106 6012.9
110.2 4476.9
35.8 26247.2
59.7 21102.6
82.2 17285.1
END
set terminal svg size 720,400 background "white" font "sans,13"
set output "docs/images/latency-throughput.svg"
set xlabel "Thousands of commits/s"
set ylabel "p99 latency (ms)"
set xrange [0:175]
set logscale y
set grid
set key bottom right
plot $tiller title "Tiller" pointtype 7 linecolor "#1f6feb", \
     $kafka title "Kafka" pointtype 5 linecolor "#d1242f", \
     100 title "100 ms" dashtype 2 linecolor "gray40"
