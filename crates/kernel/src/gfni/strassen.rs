//! Strassen's algorithm over GF(2), flattened into a list of products of sums of submatrices.

use std::sync::LazyLock;

pub(super) const MAX_LEVEL_COUNT: usize = 2;

/// The row and column of a submatrix, in a grid of `2^level_count` by `2^level_count`.
pub(super) type Position = (usize, usize);

/// The product of a sum of share submatrices (queries by rows) and a sum of matrix submatrices (rows by columns).
pub(super) struct Product {
    pub(super) share_terms: Vec<Position>,
    pub(super) matrix_terms: Vec<Position>,
    /// The answer submatrices (queries by columns) to which the product is added.
    pub(super) outputs: Vec<Output>,
}

pub(super) struct Output {
    pub(super) position: Position,
    /// No earlier product has this output, so this one overwrites it.
    pub(super) is_first: bool,
}

/// The share terms, matrix terms and outputs of one level.
const STRASSEN: [[&[Position]; 3]; 7] = [
    [&[(1, 0), (1, 1)], &[(0, 0)], &[(1, 0), (1, 1)]],
    [&[(1, 0), (0, 0)], &[(0, 0), (0, 1)], &[(1, 1)]],
    [&[(0, 0)], &[(0, 1), (1, 1)], &[(0, 1), (1, 1)]],
    [&[(0, 0), (0, 1)], &[(1, 1)], &[(0, 0), (0, 1)]],
    [&[(0, 0), (1, 1)], &[(0, 0), (1, 1)], &[(0, 0), (1, 1)]],
    [&[(1, 1)], &[(1, 0), (0, 0)], &[(0, 0), (1, 0)]],
    [&[(0, 1), (1, 1)], &[(1, 0), (1, 1)], &[(0, 0)]],
];

/// Returns the `7^level_count` products.
pub(super) fn get_products(level_count: usize) -> &'static [Product] {
    static PRODUCTS: LazyLock<[Vec<Product>; MAX_LEVEL_COUNT + 1]> =
        LazyLock::new(|| std::array::from_fn(list_products));
    &PRODUCTS[level_count]
}

fn list_products(level_count: usize) -> Vec<Product> {
    let mut products = vec![[vec![(0, 0)], vec![(0, 0)], vec![(0, 0)]]];
    for _ in 0..level_count {
        let split_product = |outer: [Vec<Position>; 3]| {
            STRASSEN.map(|inner| std::array::from_fn(|index| nest_positions(&outer[index], inner[index])))
        };
        products = products.into_iter().flat_map(split_product).collect();
    }
    let mut written_positions = std::collections::HashSet::new();
    let mut create_output = |position| Output { position, is_first: written_positions.insert(position) };
    let create_product = |[share_terms, matrix_terms, outputs]: [Vec<Position>; 3]| Product {
        share_terms,
        matrix_terms,
        outputs: outputs.into_iter().map(&mut create_output).collect(),
    };
    products.into_iter().map(create_product).collect()
}

fn nest_positions(outer: &[Position], inner: &[Position]) -> Vec<Position> {
    outer.iter().flat_map(|outer| inner.iter().map(|inner| (2 * outer.0 + inner.0, 2 * outer.1 + inner.1))).collect()
}
