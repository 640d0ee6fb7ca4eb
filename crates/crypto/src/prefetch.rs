//! Asks the processor for memory before it is needed.

/// Starts to bring `items` into the cache, and does not wait for them. It does nothing except on x86-64.
#[inline]
pub fn prefetch<T>(items: &[T]) {
    #[cfg(target_arch = "x86_64")]
    for item in items.iter().step_by((64 / size_of::<T>()).max(1)).chain(items.last()) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: every x86-64 processor has this instruction, and it changes no memory.
        #[expect(unsafe_code)]
        unsafe {
            _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(item).cast())
        };
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = items;
}
