//! Sorting for lists of operators and endpoints.

/// An insertion sort. Each instance of the standard library's sort adds about 4 KB to the WebAssembly module.
pub(super) fn sort_short_slice<T>(values: &mut [T], is_less: impl Fn(&T, &T) -> bool) {
    for end in 1..values.len() {
        for index in (1..=end).rev() {
            if !is_less(&values[index], &values[index - 1]) {
                break;
            }
            values.swap(index, index - 1);
        }
    }
}
