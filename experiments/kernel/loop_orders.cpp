// Times cache blockings of the GFNI scan. It makes the real scan's multiplications and memory accesses for the matrix,
// the operands and the sums, but transposes nothing and computes no answer. See journal/kernel-blocking.md.
//
// Run: g++ -O2 -march=icelake-server -pthread loop_orders.cpp && ./a.out THREADS BATCH VARIANT...
// VARIANT is ORDER,BAND_ROWS,CHUNK_ROWS,CHUNK_VECTORS,TILE_HEIGHT,TILE_WIDTH,PACK,STRASSEN,PREFETCH.
// PREFETCH is a sum of: 1 in the inner loop, 2 in a burst before each tile, 4 one line of each page before each block,
// 8 keep the matrix in cache, 16 in a burst with the non-temporal hint, 32 the next product's operands in the inner
// loop. To attribute costs, 64 keeps the operands, 128 the matrix and 256 the sums in the L1 cache.
// ORDER, outermost first: c column chunk, k row chunk, f Karatsuba form, p Strassen product, s strip in the chunk, t query tile.
#include <bits/stdc++.h>
#include <immintrin.h>
#include <sys/mman.h>
using namespace std;
using Vector = __m512i;
#define UNROLL(i, n) _Pragma("GCC unroll 24") for (int i = 0; i < n; i++)

struct Buffers { Vector *block, *packed, *sums; long* operands; char* prefetch; long stride; };
struct Call;
using Loop = void (*)(const Call&, Buffers&);
struct Call { Loop loop; int step_count, terms[4], packed, operands, next_operands, operand_stride, outputs[2]; char output_count, is_first[2]; };

template <int HEIGHT, int WIDTH, int TERMS, bool STORE> void run_tile(const Call& call, Buffers& buffers) {
  Vector sums[HEIGHT][WIDTH], *packed = buffers.packed + call.packed, *terms[4] = {packed};
  UNROLL(i, HEIGHT) UNROLL(j, WIDTH) sums[i][j] = Vector{};
  UNROLL(t, TERMS) terms[t] = buffers.block + call.terms[t];
  long *operands = buffers.operands + call.operands, stride = buffers.stride;
  char *prefetch = buffers.prefetch, *next_operands = (char*)(buffers.operands + call.next_operands);
  long operand_stride = call.operand_stride;
  for (long k = 0, end = call.step_count * 2 * WIDTH; k < end; k += 2 * WIDTH, operands += 2 * HEIGHT) {
    if ((long)prefetch % 128 < stride) _mm_prefetch(prefetch, _MM_HINT_T1), _mm_prefetch(prefetch + 64, _MM_HINT_T1);
    prefetch += stride;
    if (operand_stride) UNROLL(i, 2) _mm_prefetch(next_operands += operand_stride, _MM_HINT_T1);
    Vector rows[2 * WIDTH];
    UNROLL(j, 2 * WIDTH) {
      rows[j] = terms[0][k + j];
      UNROLL(t, TERMS - 1) rows[j] ^= terms[t + 1][k + j];
      if (STORE) packed[k + j] = rows[j];
    }
    UNROLL(i, HEIGHT) {
      Vector even, odd, first, second;
      asm volatile("vpbroadcastq %2,%0; vpbroadcastq %3,%1" : "=v"(even), "=v"(odd) : "m"(operands[2 * i]), "m"(operands[2 * i + 1]));
      UNROLL(j, WIDTH) asm volatile("vgf2p8affineqb $0,%5,%3,%1; vgf2p8affineqb $0,%6,%4,%2; vpternlogq $0x96,%1,%2,%0"
          : "+v"(sums[i][j]), "=&v"(first), "=&v"(second) : "v"(even), "v"(odd), "v"(rows[j]), "v"(rows[WIDTH + j]));
    }
  }
  buffers.prefetch = prefetch;
  for (int o = 0; o < call.output_count; o++) {
    Vector* target = buffers.sums + call.outputs[o];
    if (call.is_first[o]) { UNROLL(i, HEIGHT) UNROLL(j, WIDTH) target[i * WIDTH + j] = sums[i][j]; }
    else { UNROLL(i, HEIGHT) UNROLL(j, WIDTH) target[i * WIDTH + j] ^= sums[i][j]; }
  }
}

template <int H, int W> Loop select_loop(int terms, bool store) {
  if (terms < 2) return terms ? run_tile<H, W, 1, 0> : run_tile<H, W, 0, 0>;
  if (terms == 2) return store ? run_tile<H, W, 2, 1> : run_tile<H, W, 2, 0>;
  return store ? run_tile<H, W, 4, 1> : run_tile<H, W, 4, 0>;
}

struct Variant { vector<Call> calls; int band_rows, sum_count = 0, prefetch; long distance = 0, stride; vector<double> times; };

// Lists the calls for one block. Every buffer is laid out in the order of first use.
Variant plan_variant(const char* text, int batch) {
  Variant variant;
  char order[7];
  int chunk_rows, chunk_vectors, height, width, pack, level;
  sscanf(text, "%6s,%d,%d,%d,%d,%d,%d,%d,%d", order, &variant.band_rows, &chunk_rows, &chunk_vectors, &height, &width, &pack, &level, &variant.prefetch);
  map<char, int> index, count = {{'c', (8 >> level) / chunk_vectors}, {'k', (variant.band_rows >> level) / chunk_rows},
      {'f', 6}, {'p', level ? 7 : 1}, {'s', chunk_vectors / width}, {'t', (batch >> level) / 8 / height}};
  assert((batch >> level) % (8 * height) == 0);
  vector<vector<int>> forms = {{0}, {0, 1}, {1}, {1, 2}, {2}, {0, 2}}, quadrants = {{0}}, outputs = {{0}};
  if (level) quadrants = {{0, 2}, {0}, {0, 1}, {1, 3}, {0, 3}, {3}, {2, 3}}, outputs = {{0, 2}, {2, 3}, {3}, {1, 3}, {0, 3}, {0, 1}, {0}};
  map<vector<int>, int> strips, operands, sums;
  auto get_index = [](auto& indices, vector<int> key) { return indices.emplace(key, indices.size()).first->second; };
  long call_count = 1, step_count = chunk_rows / 16, strip_length = step_count * 2 * width;
  for (auto [_, n] : count) call_count *= n;
  for (long i = 0; i < call_count; i++) {
    for (long loop = 5, rest = i; loop >= 0; rest /= count[order[loop--]]) index[order[loop]] = rest % count[order[loop]];
    Call call = {};
    int term_count = 0;
    for (int plane : forms[index['f']]) for (int quadrant : quadrants[index['p']])
      call.terms[term_count++] = get_index(strips, {plane, quadrant, index['c'], index['k'], index['s']}) * strip_length;
    bool store = pack && term_count > pack && count['t'] > 1;
    if (store && index['t']) term_count = 0;
    call.loop = (width == 4 ? select_loop<5, 4> : height == 12 ? select_loop<12, 2> : height == 10 ? select_loop<10, 2> : select_loop<8, 2>)(term_count, store);
    call.step_count = step_count;
    call.packed = order[5] == 's' ? index['s'] * strip_length : 0;
    call.operands = get_index(operands, {index['f'], index['p'], index['k'], index['t']}) * step_count * 2 * height;
    for (int quadrant : outputs[index['p']]) {
      int previous_count = sums.size(), sum_index = get_index(sums, {index['f'], quadrant, index['c'], index['s'], index['t']});
      call.is_first[call.output_count] = sum_index == previous_count;
      call.outputs[call.output_count++] = sum_index * height * width;
    }
    call.next_operands = call.operands;
    if (variant.prefetch & 32) call.next_operands += count['t'] * step_count * 2 * height + index['s'] * step_count * 2 * height / count['s'];
    call.operand_stride = variant.prefetch & 32 ? 8 * height / count['s'] : 0;
    if (variant.prefetch & 64) call.operands = 0;
    if (variant.prefetch & 128) fill_n(call.terms, 4, 0);
    if (variant.prefetch & 256) fill_n(call.outputs, 2, 0);
    variant.calls.push_back(call);
    variant.distance = max<long>(variant.distance, strips.size() * strip_length * 64 - i * variant.band_rows * 192 / call_count);
  }
  variant.sum_count = sums.size() * height * width;
  variant.stride = (variant.band_rows * 192 - 1) / (call_count * step_count) + 1;
  return variant;
}

template <class T> T* allocate_random(long byte_count) {
  auto words = (unsigned long*)mmap(0, byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  madvise(words, byte_count, MADV_HUGEPAGE);
  generate(words, words + byte_count / 8, mt19937_64());
  return (T*)words;
}

double get_cpu_nanoseconds() {
  timespec time;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1e9 + time.tv_nsec;
}

int main(int argc, char** argv) {
  const long batch = atoi(argv[2]), sample_bytes = 12 << 20;
  vector<Variant> variants;
  for (int i = 3; i < argc; i++) variants.push_back(plan_variant(argv[i], batch));
  mutex times_mutex;
  vector<thread> threads;
  for (int i = 0; i < atoi(argv[1]); i++) threads.emplace_back([&] {
    char* matrix = allocate_random<char>(11 * sample_bytes);
    Buffers buffers = {0, allocate_random<Vector>(2 << 20), allocate_random<Vector>(2 << 20), allocate_random<long>(16 << 20)};
    for (int round = 0, sample = 0; round < 40000 / (batch + 100); round++) for (auto& variant : variants) {
      double start = get_cpu_nanoseconds();
      char* band = matrix + sample++ % 11 * sample_bytes;
      for (char* block = band; block < band + sample_bytes; block += variant.band_rows * 192) {
        buffers.block = (Vector*)block, buffers.prefetch = block + variant.distance;
        buffers.stride = variant.prefetch & 1 ? variant.stride : 0;
        if (variant.prefetch & 8) buffers.block = (Vector*)matrix;
        if (variant.prefetch & 4) for (int i = 0; i < variant.band_rows * 192; i += 4096) _mm_prefetch(buffers.prefetch + i, _MM_HINT_T1);
        for (auto& call : variant.calls) {
          long burst_bytes = variant.stride * call.step_count;
          if (variant.prefetch & 2) for (long i = 0; i < burst_bytes; i += 64) _mm_prefetch(buffers.prefetch + i, _MM_HINT_T1);
          if (variant.prefetch & 16) for (long i = 0; i < burst_bytes; i += 64) _mm_prefetch(buffers.prefetch + i, _MM_HINT_NTA);
          if (variant.prefetch & 18) buffers.prefetch += burst_bytes;
          call.loop(call, buffers);
        }
        for (int i = 0; i < variant.sum_count; i++) asm volatile("" ::"v"(buffers.sums[i]));
      }
      double elapsed = get_cpu_nanoseconds() - start;
      lock_guard lock(times_mutex);
      variant.times.push_back(elapsed / sample_bytes / batch);
    }
  });
  for (auto& thread : threads) thread.join();
  for (int i = 3; i < argc; i++) {
    auto& times = variants[i - 3].times;
    sort(times.begin(), times.end());
    printf("%-32s mean %4.0f p90 %4.0f GB/s\n", argv[i], times.size() / reduce(times.begin(), times.end()), 1 / times[times.size() / 10]);
  }
}
