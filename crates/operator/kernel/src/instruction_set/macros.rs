//! The macros that define an instruction set on any architecture.
//!
//! The only requirement of every unsafe call here is a CPU feature; none takes a pointer. Each type has a private
//! field, so its `detect` function, which checks the features, is the only way to obtain a value.

/// Defines a method whose body calls intrinsics of the features that `self` proves.
macro_rules! wrap_intrinsics {
    ($(fn $name:ident($($parameter:ident: $type:ty),*) -> $result:ty = $body:expr;)+) => {$(
        #[inline(always)]
        fn $name(self, $($parameter: $type),*) -> $result {
            // SAFETY: `self` exists, so `detect` found the features of the intrinsics in `$body`.
            unsafe { $body }
        }
    )+};
}

/// Defines a type that proves the listed features. The caller imports its architecture's `is_feature_detected`.
macro_rules! define_instruction_set {
    ($name:ident, [$($feature:tt),+], $operations:ident) => {
        #[derive(Clone, Copy)]
        pub(crate) struct $name(());

        impl $name {
            pub(crate) fn detect() -> Option<Self> {
                ($(is_feature_detected!($feature))&&+).then_some(Self(()))
            }
        }

        impl InstructionSet for $name {
            $operations!();

            #[inline(always)]
            fn run_vectorized<R>(self, function: impl FnOnce() -> R) -> R {
                $(#[target_feature(enable = $feature)])+
                fn call_function<R>(function: impl FnOnce() -> R) -> R {
                    function()
                }
                // SAFETY: `self` exists, so `detect` found the features that `call_function` enables.
                unsafe { call_function(function) }
            }
        }
    };
}
