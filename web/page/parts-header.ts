/** `PARTS_HEADER` in the `tpir-protocol` crate. */
export const PARTS_HEADER = "tpir-parts";
