"""Times candidate inner loops on L1-resident operands, as a fraction of the GFNI issue limit.

See journal/kernel-blocking.md. Needs gcc and AVX-512 with GFNI. Run: python3 register_tiles.py
"""
import subprocess
import tempfile


def multiply(target, data, operand):
    return f"vgf2p8affineqb zmm{target}, zmm{data}, {operand}, 0"


def xor3(target, left, right):
    return f"vpternlogq zmm{target}, zmm{left}, {right}, 0x96"


def embed(index):
    return f"qword ptr [rdi+{8 * index}]{{1to8}}"


def broadcast(target, index):
    return f"vpbroadcastq zmm{target}, [rdi+{8 * index}]"


def load_sum(target, index, term_count):
    addresses = [f"[rdi+{64 * (index * term_count + term) % 8192}]" for term in range(term_count)]
    return [f"vmovdqa64 zmm{target}, {addresses[0]}"] + [f"vpxorq zmm{target}, zmm{target}, {a}" for a in addresses[1:]]


def hold_sums(group_count, width, is_embedded, term_count=1, lookup_period=0):
    """Sums in registers. Every lookup_period-th step also does two Four Russians lookups, counted as two products."""
    lines = [line for index in range(2 * width) for line in load_sum(27 - index, index, term_count)]
    product_count = 0
    for group in range(group_count):
        operands = [embed(2 * group), embed(2 * group + 1)] if is_embedded else ["zmm28", "zmm29"]
        lines += [] if is_embedded else [broadcast(28, 2 * group), broadcast(29, 2 * group + 1)]
        for column in range(width):
            step = group * width + column
            lines += [multiply(30 + half, 27 - 2 * column - half, operands[half]) for half in range(2)]
            lines += [xor3(step, 30, "zmm31")]
            product_count += 2
            if lookup_period and step % lookup_period == 0:
                lines += [f"movzx eax, word ptr [rsi+{4 * step}]", f"movzx edx, word ptr [rsi+{4 * step + 2}]"]
                lines += ["vmovdqa64 zmm30, [rdi+rax]", xor3(16 + step // lookup_period % 4, 30, "[rdi+rdx]")]
                product_count += 2
    return lines, product_count


def hold_matrix(depth, width, is_embedded, group_count=1, term_count=0):
    """Matrix vectors in registers, reloaded as sums of term_count vectors after group_count query groups."""
    lines = [line for index in range(depth * width) if term_count for line in load_sum(index, index, term_count)]
    lines += [f"mov eax, {64 * width * group_count}", "3:"]
    lines += [f"vmovdqa64 zmm{27 - column}, [rdi+rax+{10240 + 64 * column}]" for column in range(width)]
    for row in range(0, depth, 2):
        operands = [embed(row), embed(row + 1)] if is_embedded else ["zmm28", "zmm29"]
        lines += [] if is_embedded else [broadcast(28, row), broadcast(29, row + 1)]
        for column in range(width):
            lines += [multiply(30 + half, column * depth + row + half, operands[half]) for half in range(2)]
            lines += [xor3(27 - column, 30, "zmm31")]
    lines += [f"vmovdqa64 [rdi+rax+{10240 + 64 * column}], zmm{27 - column}" for column in range(width)]
    return lines + [f"sub eax, {64 * width}", "jnz 3b"], depth * width * group_count


def interleave_four_russians(query_count):
    """A 10 x 2 GFNI step beside query_count queries of a Four Russians tile of eight 6-bit tables.

    Includes the update of each query's sum and its part of building the tables for a batch of 1,024.
    """
    lines, product_count = hold_sums(10, 2, False)
    lookups = []
    for query in range(query_count):
        lookups += [f"vmovdqa64 zmm20, [rdi+{16384 + 64 * query}]"]
        for index in range(8 * query, 8 * query + 8, 2):
            lookups += [f"movzx eax, word ptr [rsi+{2 * index}]", f"movzx edx, word ptr [rsi+{2 * index + 2}]"]
            lookups += ["vmovdqa64 zmm21, [rdi+rax]", xor3(20, 21, "[rdi+rdx]")]
        lookups += [f"vmovdqa64 [rdi+{18432 + 64 * query}], zmm20"]
        lookups += ["vpxorq zmm22, zmm22, zmm23", f"vmovdqa64 [rdi+{19456 + 64 * query}], zmm22"] * (query % 2)
    positions = [(index / len(stream), line) for stream in (lines, lookups) for index, line in enumerate(stream)]
    return [line for _, line in sorted(positions)], product_count + 6 * query_count


CASES = [
    "interleave_four_russians(1)", "interleave_four_russians(2)", "interleave_four_russians(4)",
    "hold_sums(4, 4, False)", "hold_sums(4, 4, True)", "hold_sums(5, 4, False)", "hold_sums(4, 4, False, 2)",
    "hold_sums(12, 2, False)", "hold_sums(12, 2, True)",
    "hold_sums(8, 2, False)", "hold_sums(8, 2, False, 2)", "hold_sums(8, 2, False, 4)", "hold_sums(12, 2, False, 2)",
    "hold_sums(12, 2, False, 4)", "hold_sums(24, 1, True, 2)", "hold_sums(16, 1, True, 2)",
    "hold_sums(8, 2, False, 1, 1)", "hold_sums(8, 2, False, 1, 2)", "hold_sums(8, 2, False, 1, 4)",
    "hold_matrix(24, 1, True, 32)", "hold_matrix(16, 1, True, 32)", "hold_matrix(12, 2, False, 32)",
    "hold_matrix(8, 2, False, 32)", "hold_matrix(8, 3, False, 32)", "hold_matrix(16, 1, True, 32, 2)",
    "hold_matrix(16, 1, True, 16, 2)", "hold_matrix(16, 1, True, 16, 4)", "hold_matrix(8, 2, False, 32, 2)",
    "hold_matrix(8, 2, False, 16, 2)", "hold_matrix(8, 2, False, 16, 4)", "hold_matrix(12, 2, False, 16, 2)",
]
# Cases are interleaved and move between CPUs, so that all see the same load on SMT siblings.
DRIVER = """
#include <algorithm>
#include <chrono>
#include <cstdio>
#include <sched.h>
#include <thread>
#include <vector>
alignas(4096) unsigned char buffer[32768]; unsigned short offsets[256];
typedef void Loop(void*, void*);
struct Case { const char* name; Loop* loop; std::vector<double> samples; };
void report(std::vector<Case> cases) {
  for (auto& byte : buffer) byte = rand();
  for (auto& offset : offsets) offset = rand() % 256 * 64;
  for (int round = 0; round < 1000; round++) {
    cpu_set_t cpus = {}; CPU_SET(round / 4 % std::thread::hardware_concurrency(), &cpus);
    sched_setaffinity(0, sizeof cpus, &cpus);
    for (auto& c : cases) {
      auto start = std::chrono::steady_clock::now(); c.loop(buffer, offsets);
      c.samples.push_back((std::chrono::steady_clock::now() - start).count());
    }
  }
  for (auto& c : cases) {
    std::sort(c.samples.begin(), c.samples.end());
    printf("%-36s", c.name);
    for (int rank : {30, 250, 500, 750}) printf(" p%d %.3f", rank / 10, cases[0].samples[rank] / c.samples[rank]);
    puts("");
  }
}
"""

assembly, declarations, calls = [".intel_syntax noprefix"], "", ""
for index, case in enumerate(["[multiply(0, 1, 'zmm2')] * 32, 32"] + CASES):
    body, product_count = eval(case)
    assembly += [f".globl loop{index}", f"loop{index}:", f"mov ecx, {1_000_000 // product_count}"]
    assembly += [line for register in range(32) for line in load_sum(register, register, 1)]
    assembly += [".p2align 6", "2:", *body, "dec ecx", "jnz 2b", "vzeroupper", "ret"]
    declarations += f'extern "C" Loop loop{index};'
    calls += f'{{"{case}", loop{index}}},'
with tempfile.TemporaryDirectory() as directory:
    with open(f"{directory}/loops.s", "w") as file:
        file.write("\n".join(assembly) + "\n")
    with open(f"{directory}/main.cpp", "w") as file:
        file.write(f"{DRIVER}{declarations} int main() {{ report({{ {calls} }}); }}")
    subprocess.run("g++ -O2 -z noexecstack main.cpp loops.s && ./a.out", shell=True, cwd=directory, check=True)
