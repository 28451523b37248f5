//! Measures the issue rate of instruction mixes on AVX-512 with GFNI. See journal/kernel-roofline.md.
//!
//! Run: `rustc -O --edition 2024 issue_rates.rs && ./issue_rates THREAD_COUNT`
use std::{arch::asm, sync::Barrier, time::Instant};

const ITERATION_COUNT: usize = 100_000;
/// Copies of the body in one iteration; `\i` takes a different register number in each.
const COPY_COUNT: usize = 12;

#[repr(align(64))]
struct Buffer([u64; 2048]);

macro_rules! mix {
    ($name:literal, $($line:literal),+) => {
        ($name, (|buffer| unsafe {
            asm!(
                ".irp i,0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31",
                r"vmovdqa64 zmm\i, [rsi+64*\i]", ".endr",
                ".p2align 6", "2:", ".irp i,0,1,2,3,4,5,6,7,8,9,10,11", $($line),+, ".endr", "dec rcx", "jnz 2b",
                inout("rcx") ITERATION_COUNT => _, in("rsi") buffer.0.as_mut_ptr(), clobber_abi("C"),
            )
        }) as fn(&mut Buffer))
    };
}

std::arch::global_asm!(
    r".macro GFNI d,x,a; vgf2p8affineqb zmm\d, zmm\x, zmm\a, 0; .endm",
    r".macro GFNIB d,x,o; vgf2p8affineqb zmm\d, zmm\x, qword ptr [rsi+\o]{{1to8}}, 0; .endm",
    r".macro XOR3 d,x,y; vpternlogq zmm\d, zmm\x, zmm\y, 0x96; .endm",
    r".macro XOR3M d,x,o; vpternlogq zmm\d, zmm\x, [rsi+\o], 0x96; .endm",
    r".macro BCAST d,o; vpbroadcastq zmm\d, [rsi+\o]; .endm",
    r".macro LOAD d,o; vmovdqa64 zmm\d, [rsi+\o]; .endm",
);

fn main() {
    let thread_count: usize = std::env::args().nth(1).expect("THREAD_COUNT is required").parse().unwrap();
    let mixes = [
        mix!("dependent add (clock)", "add rax, rcx"),
        mix!("2 gfni", "GFNI 24,20,21", "GFNI 25,22,23"),
        mix!("2 xor3", r"XOR3 \i,20,21", "vpxorq zmm24, zmm22, zmm23"),
        mix!("2 vpshufb", "vpshufb zmm24, zmm20, zmm21", "vpshufb zmm25, zmm22, zmm23"),
        mix!("2 vpermb", "vpermb zmm24, zmm20, zmm21", "vpermb zmm25, zmm22, zmm23"),
        mix!("2 load", r"LOAD 24,128*\i", r"LOAD 25,128*\i+64"),
        mix!("2 broadcast", r"BCAST 24,16*\i", r"BCAST 25,16*\i+8"),
        mix!("1 store", r"vmovdqa64 [rsi+64*\i], zmm\i"),
        mix!("2 gfni, xor3", "GFNI 24,20,21", "GFNI 25,22,23", r"XOR3 \i,24,25"),
        mix!(
            "2 gfni, 2 xor",
            "GFNI 24,20,21",
            "GFNI 25,22,23",
            "vpxorq zmm24, zmm24, zmm25",
            r"vpxorq zmm\i, zmm\i, zmm24"
        ),
        mix!("2 gfni, xor3, broadcast", r"BCAST 21,8*\i", "GFNI 24,20,21", "GFNI 25,22,21", r"XOR3 \i,24,25"),
        mix!("2 gfni (broadcast operand), xor3", r"GFNIB 24,20,16*\i", r"GFNIB 25,22,16*\i+8", r"XOR3 \i,24,25"),
        mix!(
            "2 gfni, 2 xor3, 2 load",
            "GFNI 24,20,21",
            "GFNI 25,22,23",
            r"LOAD 26,128*\i",
            r"XOR3M 24,26,128*\i+64",
            r"XOR3 \i,24,25"
        ),
        mix!("2 gfni, xor3, vpermb", "GFNI 24,20,21", "GFNI 25,22,23", r"XOR3 \i,24,25", "vpermb zmm26, zmm20, zmm21"),
        mix!(
            "2 gfni, xor3, store",
            "GFNI 24,20,21",
            "GFNI 25,22,23",
            r"XOR3 \i,24,25",
            r"vmovdqa64 [rsi+4096+64*\i], zmm20"
        ),
    ];
    let mut cycle_ns = None;
    for (name, run_mix) in mixes {
        let barrier = Barrier::new(thread_count);
        let measure_samples = || {
            let mut buffer = Buffer(std::array::from_fn(|index| {
                (index as u64 + 1).wrapping_mul(0x9E37_79B9_7F4A_7C15).wrapping_pow(3)
            }));
            barrier.wait();
            let measure_sample = |_| {
                let start = Instant::now();
                run_mix(&mut buffer);
                start.elapsed().as_secs_f64() * 1e9 / (ITERATION_COUNT * COPY_COUNT) as f64
            };
            (0..400).map(measure_sample).collect::<Vec<_>>()
        };
        let mut samples: Vec<f64> = std::thread::scope(|scope| {
            let handles: Vec<_> = (0..thread_count).map(|_| scope.spawn(measure_samples)).collect();
            handles.into_iter().flat_map(|handle| handle.join().unwrap()).collect()
        });
        samples.sort_by(f64::total_cmp);
        let [p10, p50, p90] = [1, 5, 9].map(|decile| samples[samples.len() * decile / 10]);
        println!(
            "{name:34} ns p10 {p10:.3} p50 {p50:.3} p90 {p90:.3}  cycles {:.2}",
            p50 / *cycle_ns.get_or_insert(p50)
        );
    }
}
