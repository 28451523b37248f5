//! Searches for bilinear algorithms that multiply an M x K by a K x N matrix over GF(8) with few GF(2) products, by a
//! random walk on the flip graph. See journal/kernel-strassen.md.
//!
//! Run: `rustc -O --edition 2024 rank_search.rs && ./rank_search M K N SECONDS SEED`
use std::time::Instant;

/// The left, right and output linear forms of one product.
type Product = [u64; 3];

fn list_flips(products: &[Product], flips: &mut Vec<[usize; 3]>) {
    flips.clear();
    for first in 0..products.len() {
        for second in 0..first {
            flips.extend(
                (0..3)
                    .filter(|&mode| products[first][mode] == products[second][mode])
                    .map(|mode| [first, second, mode]),
            );
        }
    }
}

fn main() {
    let arguments: Vec<u64> = std::env::args().skip(1).map(|text| text.parse().unwrap()).collect();
    let [m, k, n, seconds, seed] = arguments[..] else { panic!("expected M K N SECONDS SEED") };
    let mut state = seed.wrapping_mul(0x9E37_79B9_7F4A_7C15) | 1;
    let mut draw_below = |bound: usize| {
        state ^= state << 13;
        state ^= state >> 7;
        state ^= state << 17;
        ((state >> 32) as usize * bound) >> 32
    };
    let karatsuba = [(1, 7), (2, 5), (4, 1), (3, 2), (5, 4), (6, 3)];
    let mut products: Vec<Product> = Vec::new();
    for index in 0..m * k * n {
        let (row, inner, column) = (index % m, index / m % k, index / m / k);
        let shifts = [row * k + inner, inner * n + column, row * n + column].map(|element| 3 * element);
        products.extend(karatsuba.map(|(form, output)| [form << shifts[0], form << shifts[1], output << shifts[2]]));
    }
    let (mut best, mut flips, start) = (products.clone(), Vec::new(), Instant::now());
    while start.elapsed().as_secs() < seconds {
        if flips.is_empty() || products.len() < best.len() + 2 + seed as usize % 3 {
            // Split one product in two, which gives the walk new flips.
            let (first, second, mode) = (draw_below(products.len()), draw_below(products.len()), draw_below(3));
            let mut part = products[first];
            part[mode] = products[second][mode];
            products[first][mode] ^= part[mode];
            products.push(part);
            products.retain(|product| !product.contains(&0));
            list_flips(&products, &mut flips);
        }
        for _ in 0..5000 {
            if flips.is_empty() {
                break;
            }
            let [mut first, mut second, mode] = flips[draw_below(flips.len())];
            let variant = draw_below(4);
            if variant >= 2 {
                (first, second) = (second, first);
            }
            let changes =
                [(first, second, (mode + 1 + variant % 2) % 3), (second, first, (mode + 2 - variant % 2) % 3)];
            for (target, source, mode) in changes {
                products[target][mode] ^= products[source][mode];
                flips.retain(|flip| flip[2] != mode || (flip[0] != target && flip[1] != target));
                let matches = (0..products.len())
                    .filter(|&other| other != target && products[other][mode] == products[target][mode]);
                flips.extend(matches.map(|other| [target, other, mode]));
            }
            if products[first].contains(&0) || products[second].contains(&0) {
                products.retain(|product| !product.contains(&0));
                list_flips(&products, &mut flips);
                if products.len() < best.len() {
                    best = products.clone();
                }
            }
        }
    }
    println!("<{m},{k},{n}>: {} products, {:.3} each: {best:?}", best.len(), best.len() as f64 / (m * k * n) as f64);
}
