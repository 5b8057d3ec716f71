//! `libzroute`: [`zroute_table::Reader`] behind the C interface in `include/zroute.h`, which documents each function
//! and the validity of its pointers.

#![allow(unsafe_code, reason = "C passes raw pointers")]

mod input;
mod output;
mod status;

use std::ffi::{CStr, OsStr, c_char};
use std::mem::MaybeUninit;
use std::os::unix::ffi::OsStrExt;
use std::ptr::{self, NonNull};
use std::time::Duration;

use smallvec::SmallVec;
use zroute_table::{HostMatch, InstanceBuffer, LookupError, MAX_EXCLUDED_ROUTES, OpenError, Reader, Route};

use crate::input::{Query, RawString, borrow_array, with_selection};
use crate::output::{InstanceList, RawRoute};
use crate::status::{Status, catch_panic};

#[unsafe(no_mangle)]
unsafe extern "C" fn zroute_open(
    path: *const c_char,
    table: *mut *mut Reader,
    message: *mut c_char,
    message_size: usize,
) -> Status {
    let write_message = |text: &str| {
        if !message.is_null() && message_size > 0 {
            let length = text.floor_char_boundary(message_size - 1);
            // SAFETY: `message` has `message_size` bytes, and `length` is lower.
            unsafe {
                message.copy_from_nonoverlapping(text.as_ptr().cast(), length);
                message.add(length).write(0);
            }
        }
    };
    catch_panic(|| {
        // SAFETY: `table` is valid for a write.
        NonNull::new(table).inspect(|table| unsafe { table.write(ptr::null_mut()) });
        if path.is_null() || table.is_null() {
            write_message("`path` or `table` is NULL");
            return Err(Status::ERROR_ARGUMENT);
        }
        // SAFETY: `path` is NUL-terminated.
        let path = OsStr::from_bytes(unsafe { CStr::from_ptr(path) }.to_bytes());
        let reader = Reader::open(path).map_err(|error| {
            write_message(&error.to_string());
            convert_open_error(error)
        })?;
        // SAFETY: `table` is valid for a write.
        unsafe { table.write(Box::into_raw(Box::new(reader))) };
        Ok(Status::OK)
    })
}

fn convert_open_error(error: OpenError) -> Status {
    match error {
        OpenError::Io { cause, .. } => {
            // SAFETY: the location is this thread's `errno`.
            unsafe { libc::__errno_location().write(cause.raw_os_error().unwrap_or(libc::EIO)) };
            Status::ERROR_IO
        }
        OpenError::Foreign { .. } | OpenError::Truncated { .. } => Status::ERROR_FORMAT,
        OpenError::UnsupportedVersion { .. } => Status::ERROR_VERSION,
    }
}

#[unsafe(no_mangle)]
extern "C" fn zroute_close(table: Option<Box<Reader>>) {
    catch_panic(|| {
        drop(table);
        Ok(Status::OK)
    });
}

#[unsafe(no_mangle)]
unsafe extern "C" fn zroute_pick(
    table: Option<&Reader>,
    app: RawString,
    query: *const Query,
    random: u64,
    route: *mut RawRoute,
) -> Status {
    // SAFETY: the contracts are the same.
    catch_panic(|| unsafe { pick_route(table, &app, query, random, &[], route) })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn zroute_pick_next(
    table: Option<&Reader>,
    app: RawString,
    query: *const Query,
    random: u64,
    excluded: *const RawRoute,
    excluded_count: usize,
    route: *mut RawRoute,
) -> Status {
    catch_panic(|| {
        if excluded_count > MAX_EXCLUDED_ROUTES {
            return Err(Status::ERROR_ARGUMENT);
        }
        let mut routes = SmallVec::<[Route; MAX_EXCLUDED_ROUTES]>::new();
        // SAFETY: `excluded` has `excluded_count` elements. The borrow ends before `route`, which may be one, is written.
        for route in unsafe { borrow_array(excluded, excluded_count) }? {
            routes.push(route.to_exclusion()?);
        }
        // SAFETY: the contracts are the same.
        unsafe { pick_route(table, &app, query, random, &routes, route) }
    })
}

/// # Safety
/// That of [`with_selection`], and `output` must be null or valid for a write.
#[inline]
#[allow(clippy::result_large_err, reason = "boxing the last known route would allocate")]
unsafe fn pick_route(
    table: Option<&Reader>,
    app: &RawString,
    query: *const Query,
    random: u64,
    excluded: &[Route],
    output: *mut RawRoute,
) -> Result<Status, Status> {
    let (table, output) = table.zip(NonNull::new(output)).ok_or(Status::ERROR_ARGUMENT)?;
    let app = app.borrow_text()?;
    let write_route = |result: &Result<Option<Route>, LookupError<Option<Route>>>| {
        let (Ok(Some(route)) | Err(LookupError::Stale(Some(route)))) = result else {
            return Status::from_lookup(result, false);
        };
        // SAFETY: the caller's contract.
        unsafe { output.cast::<MaybeUninit<RawRoute>>().as_mut() }.write(RawRoute::EMPTY).fill(route);
        Status::from_lookup(result, true)
    };
    if query.is_null() && excluded.is_empty() {
        return Ok(write_route(&table.pick(app, random)));
    }
    // SAFETY: the caller's contract.
    unsafe { with_selection(query, |selection| write_route(&table.pick_selected(app, selection, random, excluded))) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn zroute_lookup(
    table: Option<&Reader>,
    app: RawString,
    query: *const Query,
    limit: usize,
    list: *mut *mut InstanceList,
) -> Status {
    catch_panic(|| {
        let list = NonNull::new(list).ok_or(Status::ERROR_ARGUMENT)?;
        // SAFETY: `list` is valid for a write.
        unsafe { list.write(ptr::null_mut()) };
        let (table, app, mut buffer) =
            (table.ok_or(Status::ERROR_ARGUMENT)?, app.borrow_text()?, InstanceBuffer::default());
        // SAFETY: `query` is null or valid.
        let result = unsafe {
            with_selection(query, |selection| table.lookup_selected_into(app, selection, limit.max(1), &mut buffer))
        }?;
        if result != Err(LookupError::Corrupt) {
            // With a limit of 0, one instance was read for the status.
            let mut instances = buffer.to_instances();
            instances.truncate(limit);
            let instances = Box::new(InstanceList::new(instances));
            // SAFETY: `list` is valid for a write.
            unsafe { list.write(Box::into_raw(instances)) };
        }
        Ok(Status::from_lookup(&result, !buffer.is_empty()))
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn zroute_wait_for_route(
    table: Option<&Reader>,
    app: RawString,
    query: *const Query,
    timeout_ms: u64,
) -> Status {
    catch_panic(|| {
        let (table, app, timeout) =
            (table.ok_or(Status::ERROR_ARGUMENT)?, app.borrow_text()?, Duration::from_millis(timeout_ms));
        // SAFETY: `query` is null or valid.
        let has_route = unsafe { with_selection(query, |selection| table.wait_for_route(app, selection, timeout)) }?;
        Ok(if has_route { Status::OK } else { Status::NO_ROUTE })
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn zroute_resolve_host(table: Option<&Reader>, host: RawString, app: *mut [u8; 64]) -> Status {
    catch_panic(|| {
        let (table, output) = table.zip(NonNull::new(app)).ok_or(Status::ERROR_ARGUMENT)?;
        let result = table.resolve_host(host.borrow_text()?);
        match &result {
            Ok(HostMatch::App(app)) | Err(LookupError::Stale(HostMatch::App(app))) => {
                let mut text = [0; 64];
                text[..app.len()].copy_from_slice(app.as_bytes());
                // SAFETY: `output` is valid for a write.
                unsafe { output.write(text) };
                Ok(Status::from_lookup(&result, true))
            }
            Ok(HostMatch::Conflict) | Err(LookupError::Stale(HostMatch::Conflict)) => Ok(Status::HOST_CONFLICT),
            _ => Ok(Status::from_lookup(&result, false)),
        }
    })
}

#[unsafe(no_mangle)]
extern "C" fn zroute_free_list(list: Option<Box<InstanceList>>) {
    drop(list);
}

#[unsafe(no_mangle)]
extern "C" fn zroute_describe_status(status: Status) -> *const c_char {
    status.get_description().as_ptr()
}
