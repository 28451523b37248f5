//! Kernel selection, sizes, and the rejection of invalid arguments.

use tpir_kernel::{Kernel, Matrix, Scratch};

fn create_matrix() -> Matrix {
    Matrix::new(Kernel::detect(), 64, 1)
}

#[test]
fn supported_kernels_parse_from_their_names() {
    let kernels = Kernel::supported();
    assert_eq!(kernels.last().unwrap().name(), "portable");
    for kernel in kernels {
        assert_eq!(kernel.name().parse::<Kernel>().unwrap(), kernel);
    }
}

#[test]
fn an_unknown_kernel_name_lists_the_supported_ones() {
    let message = "mmx".parse::<Kernel>().unwrap_err().to_string();
    assert!(message.contains("\"mmx\"") && message.contains("portable"), "{message}");
}

#[test]
fn padding_is_less_than_16_rows() {
    for (row_count, padded_row_count) in [(0, 0), (1, 16), (2048, 2048), (2049, 2064)] {
        assert_eq!(Matrix::new(Kernel::detect(), row_count, 3).byte_count(), padded_row_count * 3 * 192);
    }
}

#[test]
fn a_matrix_without_blocks_accepts_every_operation() {
    for kernel in Kernel::supported() {
        let mut matrix = Matrix::new(kernel, 64, 0);
        matrix.xor_rows(3, &[]);
        matrix.accumulate(&[&[1; 24]], &mut [&mut []], &mut Scratch::default());
        matrix.grow(128, 1);
        let mut answer = [7; 192];
        matrix.accumulate(&[&[1; 48]], &mut [&mut answer], &mut Scratch::default());
        assert_eq!(answer, [7; 192]);
    }
}

#[test]
#[should_panic(expected = "share has 23 bytes, expected 24")]
fn a_truncated_share_is_rejected() {
    create_matrix().accumulate(&[&[0; 23]], &mut [&mut [0; 192]], &mut Scratch::default());
}

#[test]
#[should_panic(expected = "answer has 384 bytes, expected 192")]
fn an_oversized_answer_is_rejected() {
    create_matrix().accumulate(&[&[0; 24]], &mut [&mut [0; 384]], &mut Scratch::default());
}

#[test]
#[should_panic(expected = "got 1 shares but 0 answers")]
fn a_share_without_an_answer_is_rejected() {
    create_matrix().accumulate(&[&[0; 24]], &mut [], &mut Scratch::default());
}

#[test]
#[should_panic(expected = "rows has 100 bytes, expected a multiple of 192")]
fn a_partial_row_is_rejected() {
    create_matrix().xor_rows(0, &[0; 100]);
}

#[test]
#[should_panic(expected = "rows 63..65 exceed row_count 64")]
fn rows_past_the_end_are_rejected() {
    create_matrix().xor_rows(63, &[0; 384]);
}

#[test]
#[should_panic(expected = "row_count cannot shrink from 64 to 63")]
fn shrinking_is_rejected() {
    create_matrix().grow(63, 1);
}
