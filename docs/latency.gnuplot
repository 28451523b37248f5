# Draws latency.svg from the measurements in performance.md: gnuplot docs/latency.gnuplot
# Columns: lookups/s, p99 in ms, p50 in ms.
$four_replicas << END
10 40 20
200 138 86
1000 135 101
2000 107 93
3000 108 93
4000 148 119
5000 182 149
5500 261 178
6000 314 198
END
$two_shards << END
10 32 21
1000 71 51
3000 68 58
4000 135 99
4500 173 151
5000 230 178
5500 414 246
END
$four_shards << END
10 29 19
3000 60 45
3500 94 62
4000 162 140
4500 211 169
END
set terminal svg size 760,420 font "sans-serif,13" background "white"
set output "docs/latency.svg"
set title "1M x 1 KB, 28 scan servers and the generator on 32 vCPUs (solid: p99, dashed: p50)"
set xlabel "Offered lookups/s"
set ylabel "Latency, ms"
set key top left Left reverse
set grid
set yrange [0:450]
plot 250 with lines linecolor "black" title "p99 target", \
  $four_replicas with linespoints linetype 1 pointtype 7 title "4 replicas", \
  $four_replicas using 1:3 with lines linetype 1 dashtype 2 notitle, \
  $two_shards with linespoints linetype 2 pointtype 5 title "2 shards x 2 replicas", \
  $two_shards using 1:3 with lines linetype 2 dashtype 2 notitle, \
  $four_shards with linespoints linetype 4 pointtype 9 title "4 shards", \
  $four_shards using 1:3 with lines linetype 4 dashtype 2 notitle
