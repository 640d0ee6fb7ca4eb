//! Saving a machine's state in the layout that its group has reached, and loading any layout.

use std::io;

use serde::{Serialize, de::DeserializeOwned};

use super::{
    Format, append, decode,
    v1::{aggregates::AggregatesV1, control::ControlV1, lane::LaneV1},
    v2::{aggregates::AggregatesV2, lane::LaneV2},
    v3::control::ControlV3,
    v4::{control::ControlV4, lane::LaneV4, shard::AccountsV4},
    v5::{aggregates::AccountsV5, control::ControlV5, lane::LaneV5},
    v6::{aggregates::AccountsV6, control::ControlV6, lane::LaneV6},
    v7::control::ControlV7,
};
use crate::{control::Control, lane::Lane, shard::Accounts};

/// Encodes a checkpoint. It holds keys and sums in the clear, so storage encrypts it.
pub fn save(state: &impl Checkpoint) -> Vec<u8> {
    match state.format() {
        // The state itself says which of these its group has reached.
        Format::V1 | Format::V2 | Format::V3 | Format::V4 | Format::V5 => {
            encode_as(Format::V5, &state.to_v5())
        }
        Format::V6 => encode_as(Format::V6, &state.to_v6()),
        Format::V7 => encode_as(Format::V7, &state.to_v7()),
        format @ (Format::V8 | Format::V9) => encode_as(format, state),
    }
}

/// Encodes a state so that replicas which have applied the same entries give the same bytes.
pub fn comparable(mut state: impl Checkpoint) -> Vec<u8> {
    state.forget_unstored();
    save(&state)
}

/// The state is measured first, since a buffer that grew to hold a large one would take twice its size on the way.
fn encode_as(format: Format, state: &impl Serialize) -> Vec<u8> {
    let mut out = Vec::with_capacity(1 + postcard::experimental::serialized_size(state).unwrap_or(0));
    out.push(format.into());
    append(state, out)
}

/// Decodes a checkpoint of any version.
pub fn load<T: Checkpoint>(bytes: &[u8]) -> io::Result<T> {
    let v4 = match Format::split(bytes)? {
        (Format::V1, rest) => decode(rest).map(T::v1_to_v2).map(T::v2_to_v3).map(T::v3_to_v4),
        (Format::V2, rest) => decode(rest).map(T::v2_to_v3).map(T::v3_to_v4),
        (Format::V3, rest) => decode(rest).map(T::v3_to_v4),
        (Format::V4, rest) => decode(rest),
        (Format::V5, rest) => return decode(rest).map(T::from_v5),
        (Format::V6, rest) => return decode(rest).map(T::from_v6),
        (Format::V7, rest) => return decode(rest).map(T::from_v7),
        (Format::V8 | Format::V9, rest) => return decode(rest),
    };
    v4.map(T::v4_to_v5).map(T::from_v5)
}

/// A state with a layout for each version. That of versions 8 and 9 is its own fields.
pub trait Checkpoint: Serialize + DeserializeOwned {
    /// Its layout in version 1.
    type V1: DeserializeOwned;
    /// Its layout in version 2.
    type V2: DeserializeOwned;
    /// Its layout in version 3.
    type V3: DeserializeOwned;
    /// Its layout in version 4.
    type V4: DeserializeOwned;
    /// Its layout in version 5.
    type V5: Serialize + DeserializeOwned;
    /// Its layout in version 6.
    type V6: Serialize + DeserializeOwned;
    /// Its layout in version 7.
    type V7: Serialize + DeserializeOwned;

    /// The version that the group has switched to.
    fn format(&self) -> Format;
    /// Converts a checkpoint of version 1 to the next layout.
    fn v1_to_v2(stored: Self::V1) -> Self::V2;
    /// Converts a checkpoint of version 2 to the next layout.
    fn v2_to_v3(stored: Self::V2) -> Self::V3;
    /// Converts a checkpoint of version 3 to the next layout.
    fn v3_to_v4(stored: Self::V3) -> Self::V4;
    /// Converts a checkpoint of version 4 to the next layout.
    fn v4_to_v5(stored: Self::V4) -> Self::V5;
    /// The state that a checkpoint of version 5 holds.
    fn from_v5(stored: Self::V5) -> Self;
    /// The same state in version 5's layout. It is called only before the switch, so nothing is lost.
    fn to_v5(&self) -> Self::V5;
    /// The state that a checkpoint of version 6 holds.
    fn from_v6(stored: Self::V6) -> Self;
    /// The same state in version 6's layout.
    fn to_v6(&self) -> Self::V6;
    /// The state that a checkpoint of version 7 holds.
    fn from_v7(stored: Self::V7) -> Self;
    /// The same state in version 7's layout.
    fn to_v7(&self) -> Self::V7;
    /// Drops what its version's own layout has no place for. That depends on which checkpoint it was loaded from.
    fn forget_unstored(&mut self) {}
}

impl Checkpoint for Control {
    type V1 = Option<ControlV1>;
    type V2 = Self::V3;
    type V3 = Option<ControlV3>;
    type V4 = Option<ControlV4>;
    type V5 = Option<ControlV5>;
    type V6 = Option<ControlV6>;
    type V7 = ControlV7;

    fn format(&self) -> Format {
        self.0.as_ref().map_or(Format::V1, |state| state.metadata.format)
    }

    fn v1_to_v2(stored: Self::V1) -> Self::V2 {
        stored.map(Into::into)
    }

    fn v2_to_v3(stored: Self::V2) -> Self::V3 {
        stored
    }

    fn v3_to_v4(stored: Self::V3) -> Self::V4 {
        stored.map(Into::into)
    }

    fn v4_to_v5(stored: Self::V4) -> Self::V5 {
        stored.map(Into::into)
    }

    fn from_v5(stored: Self::V5) -> Self {
        Self(stored.map(Into::into))
    }

    fn to_v5(&self) -> Self::V5 {
        self.0.as_ref().map(Into::into)
    }

    fn from_v6(stored: Self::V6) -> Self {
        Self(stored.map(|it| it.with(Default::default())))
    }

    fn to_v6(&self) -> Self::V6 {
        self.0.as_ref().map(Into::into)
    }

    fn from_v7(stored: Self::V7) -> Self {
        Self(stored.into())
    }

    fn to_v7(&self) -> Self::V7 {
        self.0.as_ref().map(Into::into).unwrap_or_default()
    }

    fn forget_unstored(&mut self) {
        if let Some(state) = self.0.as_mut().filter(|state| state.metadata.format == Format::V1) {
            state.collection.enter_v2();
        }
    }
}

impl Checkpoint for Lane {
    type V1 = LaneV1;
    type V2 = LaneV2;
    type V3 = Self::V4;
    type V4 = LaneV4;
    type V5 = LaneV5;
    type V6 = LaneV6;
    type V7 = Self::V6;

    fn format(&self) -> Format {
        self.aggregates.format
    }

    fn v1_to_v2(stored: LaneV1) -> LaneV2 {
        stored.into()
    }

    fn v2_to_v3(stored: LaneV2) -> Self::V3 {
        stored.into()
    }

    fn v3_to_v4(stored: Self::V3) -> Self::V4 {
        stored
    }

    fn v4_to_v5(stored: Self::V4) -> Self::V5 {
        stored.into()
    }

    fn from_v5(stored: Self::V5) -> Self {
        stored.into()
    }

    fn to_v5(&self) -> Self::V5 {
        self.clone().into()
    }

    fn from_v6(stored: Self::V6) -> Self {
        stored.into()
    }

    fn to_v6(&self) -> Self::V6 {
        self.clone().into()
    }

    fn from_v7(stored: Self::V7) -> Self {
        Self::from_v6(stored)
    }

    fn to_v7(&self) -> Self::V7 {
        self.to_v6()
    }
}

impl Checkpoint for Accounts {
    type V1 = AggregatesV1;
    type V2 = AggregatesV2;
    type V3 = Self::V4;
    type V4 = AccountsV4;
    type V5 = AccountsV5;
    type V6 = AccountsV6;
    type V7 = Self::V6;

    fn format(&self) -> Format {
        self.0.format
    }

    fn v1_to_v2(stored: AggregatesV1) -> AggregatesV2 {
        stored.into()
    }

    fn v2_to_v3(stored: AggregatesV2) -> Self::V3 {
        AccountsV4(stored.into())
    }

    fn v3_to_v4(stored: Self::V3) -> Self::V4 {
        stored
    }

    fn v4_to_v5(stored: Self::V4) -> Self::V5 {
        AccountsV5(stored.0, Default::default())
    }

    fn from_v5(stored: Self::V5) -> Self {
        Self(stored.0.into(), stored.1)
    }

    fn to_v5(&self) -> Self::V5 {
        AccountsV5(self.0.clone().into(), self.1.clone())
    }

    fn from_v6(stored: Self::V6) -> Self {
        Self(stored.0.into(), stored.1)
    }

    fn to_v6(&self) -> Self::V6 {
        AccountsV6(self.0.clone().into(), self.1.clone())
    }

    fn from_v7(stored: Self::V7) -> Self {
        Self::from_v6(stored)
    }

    fn to_v7(&self) -> Self::V7 {
        self.to_v6()
    }
}

/// A state, followed by something whose layout is the same in every version.
impl<T: Checkpoint, Extra: Clone + Serialize + DeserializeOwned> Checkpoint for (T, Extra) {
    type V1 = (T::V1, Extra);
    type V2 = (T::V2, Extra);
    type V3 = (T::V3, Extra);
    type V4 = (T::V4, Extra);
    type V5 = (T::V5, Extra);
    type V6 = (T::V6, Extra);
    type V7 = (T::V7, Extra);

    fn format(&self) -> Format {
        self.0.format()
    }

    fn v1_to_v2((stored, extra): Self::V1) -> Self::V2 {
        (T::v1_to_v2(stored), extra)
    }

    fn v2_to_v3((stored, extra): Self::V2) -> Self::V3 {
        (T::v2_to_v3(stored), extra)
    }

    fn v3_to_v4((stored, extra): Self::V3) -> Self::V4 {
        (T::v3_to_v4(stored), extra)
    }

    fn v4_to_v5((stored, extra): Self::V4) -> Self::V5 {
        (T::v4_to_v5(stored), extra)
    }

    fn from_v5((stored, extra): Self::V5) -> Self {
        (T::from_v5(stored), extra)
    }

    fn to_v5(&self) -> Self::V5 {
        (self.0.to_v5(), self.1.clone())
    }

    fn from_v6(stored: Self::V6) -> Self {
        (T::from_v6(stored.0), stored.1)
    }

    fn to_v6(&self) -> Self::V6 {
        (self.0.to_v6(), self.1.clone())
    }

    fn from_v7(stored: Self::V7) -> Self {
        (T::from_v7(stored.0), stored.1)
    }

    fn to_v7(&self) -> Self::V7 {
        (self.0.to_v7(), self.1.clone())
    }
}
