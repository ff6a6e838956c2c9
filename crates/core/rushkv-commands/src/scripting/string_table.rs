//! Replaces the object file `lstring.o` of Lua 5.1.5, whose hash reads at most 32 bytes of a string. Strings that differ only in the
//! other bytes share a bucket there, so creating them takes quadratic time.
//!
//! The linker takes a member of Lua's archive only for an undefined symbol, and this module defines all three of that member.
//! The structures are prefixes of those in `lstate.h` and `lobject.h`, which have not changed since the last release in 2012.
//!
//! A failed allocation leaves these functions by `longjmp`, so they hold no value with a destructor.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::ptr::null_mut;

use mlua::ffi::{LUA_TSTRING, LUA_TUSERDATA};
use xxhash_rust::xxh3::xxh3_64;

/// Lua's own hash reads all bytes of a shorter string. It remains, because it determines the order of a table's keys.
const MIN_LONG_STRING_BYTES: usize = 32;
/// The two marks of unreached objects, which alternate between collections.
const WHITE_MARKS: u8 = 0b11;
/// The phase of the collector that iterates over the buckets.
const STRING_SWEEP_PHASE: u8 = 2;

thread_local! {
    /// The bytes of existing long strings that the current run may still compute again, which takes time but allocates nothing.
    /// Beyond them, such a string fails like an allocation. It is `None` outside of a run on the event loop.
    pub(super) static REMAINING_REUSE_BYTES: Cell<Option<usize>> = const { Cell::new(None) };
}

/// `lua_State`.
#[repr(C)]
struct Thread {
    /// In the main thread, the first userdata.
    next: *mut c_void,
    tag_and_status: [u8; 3],
    stack_pointers: [*mut c_void; 2],
    globals: *mut Globals,
}

/// `global_State`.
#[repr(C)]
struct Globals {
    buckets: *mut *mut StringHeader,
    string_count: u32,
    /// A power of two.
    bucket_count: c_int,
    allocator: [*mut c_void; 2],
    current_white: u8,
    collector_phase: u8,
    sweep_index: c_int,
    collector_lists: [*mut c_void; 6],
    scratch_buffer: [usize; 3],
    byte_counts: [usize; 4],
    collector_settings: [c_int; 2],
    panic_handler: *mut c_void,
    registry: TaggedValue,
    main_thread: *mut Thread,
}

/// `TValue`.
#[repr(C)]
struct TaggedValue {
    value: f64,
    type_tag: c_int,
}

/// `TString`, which the bytes and a zero follow.
#[repr(C, align(8))]
struct StringHeader {
    next: *mut StringHeader,
    type_tag: u8,
    marks: u8,
    keyword_index: u8,
    hash: u32,
    length: usize,
}

/// `Udata`, which the data follows.
#[repr(C, align(8))]
struct UserdataHeader {
    next: *mut c_void,
    type_tag: u8,
    marks: u8,
    metatable: *mut c_void,
    environment: *mut c_void,
    length: usize,
}

unsafe extern "C-unwind" {
    /// Raises a memory error instead of returning null, unless `new_bytes` is 0.
    #[link_name = "luaM_realloc_"]
    fn resize_block(
        thread: *mut Thread,
        block: *mut c_void,
        old_bytes: usize,
        new_bytes: usize,
    ) -> *mut c_void;
}

fn compute_hash(bytes: &[u8]) -> u32 {
    if bytes.len() >= MIN_LONG_STRING_BYTES {
        return xxh3_64(bytes) as u32;
    }
    let mix_byte =
        |hash: u32, &byte| hash ^ (hash << 5).wrapping_add(hash >> 2).wrapping_add(u32::from(byte));
    bytes.iter().rfold(bytes.len() as u32, mix_byte)
}

/// # Safety
///
/// `globals` must be valid, and have buckets.
unsafe fn find_bucket(globals: *mut Globals, hash: u32) -> *mut *mut StringHeader {
    // SAFETY: the mask keeps the index below `bucket_count`.
    unsafe { (*globals).buckets.add(hash as usize & ((*globals).bucket_count as usize - 1)) }
}

/// Moves all strings into `bucket_count` new buckets.
#[unsafe(export_name = "luaS_resize")]
unsafe extern "C-unwind" fn resize_table(thread: *mut Thread, bucket_count: c_int) {
    // SAFETY: Lua passes a valid thread and a power of two. Each bucket is a list of valid strings.
    unsafe {
        let globals = (*thread).globals;
        if (*globals).collector_phase == STRING_SWEEP_PHASE {
            return;
        }
        let (old_buckets, old_count) = ((*globals).buckets, (*globals).bucket_count as usize);
        let buckets: *mut *mut StringHeader =
            resize_block(thread, null_mut(), 0, bucket_count as usize * size_of::<usize>()).cast();
        buckets.write_bytes(0, bucket_count as usize);
        ((*globals).buckets, (*globals).bucket_count) = (buckets, bucket_count);
        for index in 0..old_count {
            let mut string = *old_buckets.add(index);
            while !string.is_null() {
                let (next, bucket) = ((*string).next, find_bucket(globals, (*string).hash));
                (*string).next = bucket.replace(string);
                string = next;
            }
        }
        resize_block(thread, old_buckets.cast(), old_count * size_of::<usize>(), 0);
    }
}

/// Returns the only string with these bytes, after creating it if there is none.
#[unsafe(export_name = "luaS_newlstr")]
unsafe extern "C-unwind" fn intern_string(
    thread: *mut Thread,
    start: *const u8,
    length: usize,
) -> *mut StringHeader {
    // SAFETY: Lua passes a valid thread and `length` bytes. `start` can be null only if there are none.
    unsafe {
        let bytes = if length == 0 { &[] } else { std::slice::from_raw_parts(start, length) };
        let (globals, hash) = ((*thread).globals, compute_hash(bytes));
        let marks = (*globals).current_white & WHITE_MARKS;
        let mut string = *find_bucket(globals, hash);
        while !string.is_null() {
            if (*string).hash == hash
                && std::slice::from_raw_parts(string.add(1).cast::<u8>(), (*string).length) == bytes
            {
                if length >= MIN_LONG_STRING_BYTES
                    && let Some(remaining_bytes) = REMAINING_REUSE_BYTES.get()
                {
                    if length > remaining_bytes {
                        // No allocator provides this size.
                        resize_block(thread, null_mut(), 0, usize::MAX);
                    }
                    REMAINING_REUSE_BYTES.set(Some(remaining_bytes - length));
                }
                // The collector would free a string with the other white.
                if (*string).marks & (marks ^ WHITE_MARKS) != 0 {
                    (*string).marks ^= WHITE_MARKS;
                }
                return string;
            }
            string = (*string).next;
        }
        string = resize_block(thread, null_mut(), 0, size_of::<StringHeader>() + length + 1).cast();
        let (next, type_tag) = (find_bucket(globals, hash).replace(string), LUA_TSTRING as u8);
        string.write(StringHeader { next, type_tag, marks, keyword_index: 0, hash, length });
        let contents = string.add(1).cast::<u8>();
        contents.copy_from_nonoverlapping(bytes.as_ptr(), length);
        contents.add(length).write(0);
        (*globals).string_count += 1;
        if (*globals).string_count > (*globals).bucket_count as u32
            && let Some(bucket_count) = (*globals).bucket_count.checked_mul(2)
        {
            resize_table(thread, bucket_count);
        }
        string
    }
}

/// Returns a userdata with `length` uninitialized bytes.
#[unsafe(export_name = "luaS_newudata")]
unsafe extern "C-unwind" fn create_userdata(
    thread: *mut Thread,
    length: usize,
    environment: *mut c_void,
) -> *mut UserdataHeader {
    // SAFETY: Lua passes a valid thread. An allocation of the saturated size fails.
    unsafe {
        let userdata: *mut UserdataHeader =
            resize_block(thread, null_mut(), 0, length.saturating_add(size_of::<UserdataHeader>())).cast();
        let globals = (*thread).globals;
        userdata.write(UserdataHeader {
            next: (&raw mut (*(*globals).main_thread).next).replace(userdata.cast()),
            type_tag: LUA_TUSERDATA as u8,
            marks: (*globals).current_white & WHITE_MARKS,
            metatable: null_mut(),
            environment,
            length,
        });
        userdata
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_structures_match_those_of_the_linked_library() {
        // SAFETY: the state is valid until it is closed.
        unsafe {
            let state = mlua::ffi::luaL_newstate();
            let globals = (*state.cast::<Thread>()).globals;
            assert_eq!((*globals).main_thread, state.cast());
            assert_eq!((*globals).registry.type_tag, mlua::ffi::LUA_TTABLE);
            let string = intern_string(state.cast(), b"text".as_ptr(), 4);
            mlua::ffi::lua_pushstring(state, c"text".as_ptr());
            assert_eq!(mlua::ffi::lua_tostring(state, -1), string.add(1).cast());
            mlua::ffi::lua_newuserdata(state, 24);
            assert_eq!(mlua::ffi::lua_objlen(state, -1), 24);
            mlua::ffi::lua_close(state);
        }
    }
}
