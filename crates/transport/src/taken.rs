//! How a splitsum Leader says that it may have taken an earlier copy of a report that it now refuses.
//!
//! A proxy may send an upload twice, and pass on only the second reply. If the batch has closed in between, the client would
//! take a report that counts for one that was never stored. The refusal itself stays as DAP has it.

/// Under DAP-18, the header of such a reply. It stands for all the reports that the reply refuses.
pub const HEADER: &str = "splitsum-taken-before";
/// Under DAP-09, the end of the problem's detail, which no proxy strips.
pub const DETAIL: &str = "; an earlier copy of it may have been taken";
