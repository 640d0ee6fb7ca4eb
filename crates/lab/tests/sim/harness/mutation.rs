//! Changes a message so that it can still be read, and says something unlikely.

use aggregator::wire::{MESSAGES, read_message};
use serde::de::{
    self, DeserializeSeed, IntoDeserializer, Visitor,
    value::{Error, SeqDeserializer},
};

use super::Env;

/// What may follow the parameters in a task's description.
const REMARKS: &str = "ended_at leads_under ends_at resumes_at moved_at holds holds_from holds_until lacks awaits spreads \
                       stays_until left_at forgot_at takes_shares max_report_age expire_after";

pub struct Mutator<'a> {
    pub env: &'a Env,
    /// The length of the tasks' buckets.
    pub precision_secs: u64,
}

impl Mutator<'_> {
    /// A number at some edge, or near the `old` one, the time or the present bucket.
    fn number(&self, old: u64) -> u64 {
        let (env, now) = (self.env, self.env.true_time().as_secs());
        let near = |value: u64, step| value.wrapping_add(env.number(0..9) * step).wrapping_sub(6 * step);
        let edge = env.one_of([0, 1, 1 << 16, 1 << 32, 1 << 63, u64::MAX]);
        let bucket = near(now / self.precision_secs, 1);
        env.one_of([
            edge,
            edge.wrapping_sub(1),
            near(old, 1),
            bucket,
            bucket,
            near(now, 100),
            near(now, 86_400),
        ])
    }

    /// Changes a number in a text, or adds remarks. Other bytes get a change that may fit DAP.
    pub fn bytes(&self, old: &[u8]) -> Vec<u8> {
        let (env, mut new) = (self.env, old.to_vec());
        let at = env.number(0..old.len().max(1) as u64) as usize;
        if old.is_ascii() && old.len() > 8 {
            let numbers =
                (1..old.len()).filter(|&at| old[at].is_ascii_digit() && b"=:".contains(&old[at - 1]));
            if let Some(at) = env.pick(numbers).filter(|_| !old.contains(&b'=') || env.chance(0.3)) {
                let digits = old[at..].iter().take_while(|it| it.is_ascii_digit()).count();
                new.splice(at..at + digits, self.number(0).to_string().into_bytes());
            } else {
                let remark =
                    |_| format!("{}={}, ", env.pick(REMARKS.split_whitespace()).unwrap(), self.number(0));
                new.splice(..0, (0..env.number(1..4)).map(remark).collect::<String>().into_bytes());
            }
            return new;
        }
        // A message's times, counts and lengths come before its long ciphertexts.
        let at = if env.chance(0.5) { at % 64 } else { at };
        let width = env.one_of([1, 1, 2, 4, 8, 8]).min(old.len() - at.min(old.len()));
        match env.number(0..8) {
            0 => new.truncate(at),
            1 => new.extend(&old[at..]),
            _ => new[at..at + width].copy_from_slice(&self.number(0).to_be_bytes()[8 - width..]),
        }
        new
    }

    /// Changes a few values of an encoded message, or makes up another of its type. Returns that type's name too.
    pub fn message(&self, old: &[u8]) -> (&'static str, Vec<u8>) {
        let copy = |name, is_made_up, targets| {
            let mut copier =
                Copier { mutator: self, input: old, output: Vec::new(), is_made_up, values: 0, targets };
            (read_message(name, &mut copier) && copier.input.is_empty(), copier)
        };
        let fitting = MESSAGES.iter().map(|name| (*name, copy(name, false, [0; 3])));
        let (name, (_, plain)) =
            self.env.pick(fitting.filter(|(_, (fits, _))| *fits)).expect("each type of message is listed");
        let mut targets = [(); 3].map(|()| self.env.number(0..plain.values.max(1)) + 1);
        targets[self.env.number(1..4) as usize..].fill(0);
        (name, copy(name, self.env.chance(if old.len() < 16 { 0.6 } else { 0.1 }), targets).1.output)
    }
}

/// Reads a message in postcard's layout, and writes it again with other values in the `targets`' places.
struct Copier<'a> {
    mutator: &'a Mutator<'a>,
    input: &'a [u8],
    output: Vec<u8>,
    /// The present value is not read, but drawn.
    is_made_up: bool,
    /// How many values that could be changed have come so far.
    values: u64,
    targets: [u64; 3],
}

impl Copier<'_> {
    fn is_target(&mut self) -> bool {
        self.values += u64::from(!self.is_made_up);
        self.is_made_up || self.targets.contains(&self.values)
    }

    fn read<T: de::DeserializeOwned + Default>(&mut self) -> Result<T, Error> {
        if self.is_made_up {
            return Ok(T::default());
        }
        let (value, rest) = postcard::take_from_bytes(self.input).map_err(de::Error::custom)?;
        self.input = rest;
        Ok(value)
    }

    fn write<T: serde::Serialize>(&mut self, value: T) -> T {
        self.output = state::format::append(&value, std::mem::take(&mut self.output));
        value
    }

    fn number(&mut self, most: u64) -> Result<u64, Error> {
        let old: u64 = self.read()?;
        let new = if self.is_target() { self.mutator.number(old).min(most) } else { old };
        Ok(self.write(new))
    }

    fn bytes(&mut self) -> Result<Vec<u8>, Error> {
        let old: Vec<u8> = self.read()?;
        let new = if self.is_target() { self.mutator.bytes(&old) } else { old };
        Ok(self.write(new))
    }

    /// Runs `visit` on values that are drawn.
    fn make_up<T>(&mut self, visit: impl FnOnce(&mut Self) -> T) -> T {
        let was = std::mem::replace(&mut self.is_made_up, true);
        let value = visit(self);
        self.is_made_up = was;
        value
    }
}

/// The elements of a sequence: so many that are read, and then so many that are drawn.
struct Elements<'a, 'b>(&'a mut Copier<'b>, [u64; 2]);

impl<'de> de::SeqAccess<'de> for Elements<'_, '_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        let Some(place) = self.1.iter().position(|&left| left > 0) else { return Ok(None) };
        self.1[place] -= 1;
        if place == 0 { seed.deserialize(&mut *self.0) } else { self.0.make_up(|it| seed.deserialize(it)) }
            .map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Elements<'_, '_> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, Error> {
        seed.deserialize(&mut *self.0)
    }
}

/// The variant with this number.
struct Variant<'a, 'b>(&'a mut Copier<'b>, u32);

impl<'de> de::EnumAccess<'de> for Variant<'_, '_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self), Error> {
        Ok((seed.deserialize(IntoDeserializer::<Error>::into_deserializer(self.1))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self.0)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        de::Deserializer::deserialize_tuple(self.0, length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: &'static [&str], visitor: V) -> Result<V::Value, Error> {
        self.tuple_variant(fields.len(), visitor)
    }
}

/// Writes a deserializer's methods, which differ only in their further arguments and their bodies.
macro_rules! methods {
    (|$this:ident, $visitor:ident| $($name:ident($($argument:tt: $type:ty),*) $body:block)*) => {$(
        fn $name<V: Visitor<'de>>(self, $($argument: $type,)* $visitor: V) -> Result<V::Value, Error> {
            let $this = self;
            $body
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Copier<'_> {
    type Error = Error;

    serde::forward_to_deserialize_any! { i8 i16 i32 f32 f64 char identifier ignored_any }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        panic!("a message has a type that the fuzzer cannot change")
    }

    methods! { |this, visitor|
        deserialize_u16() { visitor.visit_u64(this.number(u16::MAX.into())?) }
        deserialize_u32() { visitor.visit_u64(this.number(u32::MAX.into())?) }
        deserialize_u64() { visitor.visit_u64(this.number(u64::MAX)?) }
        deserialize_i64() { visitor.visit_i64(this.number(u64::MAX)? as i64) }
        deserialize_u8() {
            // IDs and hashes have many bytes, and would otherwise get most changes.
            let old: u8 = this.read()?;
            let is_changed = (this.is_made_up || this.input.len().is_multiple_of(8)) && this.is_target();
            visitor.visit_u8(this.write(if is_changed { this.mutator.number(old.into()) as u8 } else { old }))
        }
        deserialize_bool() {
            let old: bool = this.read()?;
            let new = if this.is_made_up { this.mutator.env.chance(0.3) } else { old != this.is_target() };
            visitor.visit_bool(this.write(new))
        }
        deserialize_bytes() { visitor.visit_byte_buf(this.bytes()?) }
        deserialize_byte_buf() { this.deserialize_bytes(visitor) }
        deserialize_str() { this.deserialize_bytes(visitor) }
        deserialize_string() { this.deserialize_bytes(visitor) }
        deserialize_option() {
            let was_some: bool = this.read()?;
            let is_some = if this.is_made_up { this.mutator.env.chance(0.7) } else { was_some != this.is_target() };
            this.write(is_some);
            let end = this.output.len();
            let value = match (was_some, is_some) {
                (true, _) => visitor.visit_some(&mut *this),
                (false, true) => this.make_up(|it| visitor.visit_some(it)),
                (false, false) => visitor.visit_none(),
            };
            this.output.truncate(if is_some { usize::MAX } else { end });
            value
        }
        deserialize_seq() {
            let text = postcard::take_from_bytes::<&str>(this.input).ok().filter(|_| !this.is_made_up);
            if text.is_some_and(|(it, _)| it.starts_with("vdaf=")) {
                // It stands for many values.
                let old: Vec<u8> = this.read()?;
                let is_changed = (0..6).fold(false, |any, _| this.is_target() || any);
                let new = this.write(if is_changed { this.mutator.bytes(&old) } else { old });
                return visitor.visit_seq(SeqDeserializer::<_, Error>::new(new.into_iter()));
            }
            let read: u64 = this.read()?;
            let drawn = if this.is_target() { this.mutator.env.number(0..3) } else { 0 };
            this.write(read.saturating_add(drawn));
            visitor.visit_seq(Elements(this, [read, drawn]))
        }
        deserialize_map() {
            let read: u64 = this.read()?;
            this.write(read);
            visitor.visit_map(Elements(this, [read, 0]))
        }
        deserialize_unit() { _ = this; visitor.visit_unit() }
        deserialize_unit_struct(_: &'static str) { this.deserialize_unit(visitor) }
        deserialize_newtype_struct(_: &'static str) { visitor.visit_newtype_struct(this) }
        deserialize_tuple(length: usize) { visitor.visit_seq(Elements(this, [length as u64, 0])) }
        deserialize_tuple_struct(_: &'static str, length: usize) { this.deserialize_tuple(length, visitor) }
        deserialize_struct(_: &'static str, fields: &'static [&'static str]) { this.deserialize_tuple(fields.len(), visitor) }
        deserialize_enum(_: &'static str, variants: &'static [&'static str]) {
            let read: u32 = this.read()?;
            let number = if this.is_made_up { this.mutator.env.number(0..variants.len() as u64) as u32 } else { read };
            this.write(number);
            visitor.visit_enum(Variant(this, number))
        }
    }
}
