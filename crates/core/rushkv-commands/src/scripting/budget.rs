//! The limits of one run of a script, and the garbage collection that makes its allocations measurable.
//!
//! All work is counted in Lua instructions. The automatic collector is off, so the growth of the heap between two
//! ticks of the hook is what the script has allocated. That charges a loop which copies a long string for the
//! bytes, and makes the times of collections depend only on the scripts.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use mlua::{HookTriggers, Lua, VmState};

use super::string_table::REMAINING_REUSE_BYTES;
use crate::view::{MemoryObserver, View};

/// The most instructions of one script.
pub const MAX_SCRIPT_INSTRUCTIONS: u64 = 100_000_000;
/// The most memory of one script, including garbage that has not been collected yet.
pub const MAX_SCRIPT_MEMORY_BYTES: usize = 64 << 20;

pub(super) const INSTRUCTIONS_PER_TICK: u32 = 256;
/// In a job, one instruction can copy or compare tens of megabytes. Shorter ticks bound the garbage and the time that
/// pass before a collection or a cancellation.
const INSTRUCTIONS_PER_JOB_TICK: u32 = 32;
/// The instructions that take as long as one work unit of a view.
pub(super) const INSTRUCTIONS_PER_WORK_UNIT: u64 = 8;
/// The bytes that can be allocated and copied in the time of one instruction.
pub(super) const BYTES_PER_INSTRUCTION: usize = 16;
/// An instruction can move or compare all data of a script without allocating. While other partitions wait for the
/// script, each tick therefore costs one more instruction per this many bytes of that data.
const HEAP_BYTES_PER_INLINE_INSTRUCTION: usize = 128;
/// The least growth of the heap that starts a collection.
const MIN_GARBAGE_BYTES: usize = 256 << 10;
/// The growth of the memory after which its observer is told again.
const OBSERVED_STEP_BYTES: usize = 256 << 10;
/// An upper bound of the stack that one call of a library function requests: 8,000 values of 16 bytes, and a reserve.
const MAX_PUSHED_BYTES: usize = 128 << 10;

/// Why a run has been stopped. A script cannot catch that.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Stop {
    Instructions,
    Memory,
    Cancellation,
    /// The script needs something that Redis has and this interpreter lacks. It holds the message, without a code.
    Unsupported(String),
    /// The session knows the reason.
    Session,
}

#[derive(Default)]
pub(super) struct Usage {
    pub(super) instruction_count: u64,
    pub(super) instruction_limit: u64,
    pub(super) stop: Option<Stop>,
    /// The run has been stopped, and mlua had no free stack slot.
    pub(super) has_stack_error: bool,
    /// The view limits the work, because the run occupies the event loop.
    pub(super) is_inline: bool,
    /// Ends a run whose instructions are slow but allocate nothing, such as comparisons of long strings.
    cancellation: Option<Arc<AtomicBool>>,
    memory_observer: Option<MemoryObserver>,
    /// The size that `memory_observer` was last told.
    observed_bytes: usize,
    /// The size of the heap at the start of the run, at the last tick, and after the last collection.
    initial_bytes: usize,
    charged_bytes: usize,
    live_bytes: usize,
    /// The size of the heap after the last collection between runs.
    idle_bytes: usize,
    /// The largest size of the heap at a tick of the run, and the size at which an allocation fails.
    peak_bytes: usize,
    limit_bytes: usize,
    /// The value of [`REMAINING_REUSE_BYTES`] at the last tick.
    remaining_reuse_bytes: usize,
}

impl Usage {
    /// Stops the run for `reason`, unless it has been stopped, and returns the error that unwinds the script.
    pub(super) fn stop_run(&mut self, reason: Stop) -> mlua::Error {
        self.stop.get_or_insert(reason);
        mlua::Error::runtime("the script has been stopped")
    }

    fn charge_instructions(&mut self, count: u64) -> mlua::Result<()> {
        if self.cancellation.as_ref().is_some_and(|flag| flag.load(Ordering::Relaxed)) {
            return Err(self.stop_run(Stop::Cancellation));
        }
        self.instruction_count = self.instruction_count.saturating_add(count);
        match self.stop.is_some() || self.instruction_count > self.instruction_limit {
            true => Err(self.stop_run(Stop::Instructions)),
            false => Ok(()),
        }
    }

    fn report_memory(&mut self, used_bytes: usize) {
        if let Some(observe_memory) = &self.memory_observer
            && used_bytes > self.observed_bytes + OBSERVED_STEP_BYTES
        {
            self.observed_bytes = used_bytes;
            observe_memory(used_bytes);
        }
    }

    /// Collects the garbage once the heap has doubled, or has used half of what the limit leaves.
    fn collect_garbage_if_due(&mut self, lua: &Lua) -> mlua::Result<()> {
        let free_bytes = (self.initial_bytes + MAX_SCRIPT_MEMORY_BYTES).saturating_sub(self.live_bytes);
        self.charged_bytes = lua.used_memory();
        if self.charged_bytes > self.live_bytes + self.live_bytes.min(free_bytes / 2).max(MIN_GARBAGE_BYTES) {
            return self.collect_garbage(lua);
        }
        Ok(())
    }

    fn collect_garbage(&mut self, lua: &Lua) -> mlua::Result<()> {
        let result = lua.gc_collect();
        // A collection restarts the automatic collector.
        lua.gc_stop();
        // The results of `unpack` can fill the stack frame of a tick. A later tick then collects.
        if let Err(mlua::Error::StackError) = result {
            return Ok(());
        }
        self.live_bytes = lua.used_memory();
        self.charged_bytes = self.live_bytes;
        result
    }
}

/// The usage of the current run, shared by the hook and the native functions of one interpreter.
#[derive(Clone, Default)]
pub(super) struct Budget(Arc<Mutex<Usage>>);

impl Budget {
    pub(super) fn lock_usage(&self) -> MutexGuard<'_, Usage> {
        self.0.lock().expect("a panic ends the process")
    }

    /// Starts a run with the work that `view` allows.
    pub(super) fn begin_run(&self, lua: &Lua, view: &dyn View) -> mlua::Result<()> {
        let mut usage = self.lock_usage();
        // The garbage of earlier runs would raise the memory limit of this one.
        if lua.used_memory() > usage.idle_bytes + usage.idle_bytes.max(MIN_GARBAGE_BYTES) {
            usage.collect_garbage(lua)?;
            usage.idle_bytes = usage.live_bytes;
        }
        let instruction_limit =
            view.get_remaining_work().saturating_mul(INSTRUCTIONS_PER_WORK_UNIT).min(MAX_SCRIPT_INSTRUCTIONS);
        let (is_inline, initial_bytes) = (instruction_limit < MAX_SCRIPT_INSTRUCTIONS, lua.used_memory());
        let limit_bytes =
            initial_bytes + MAX_SCRIPT_MEMORY_BYTES.min(instruction_limit as usize * BYTES_PER_INSTRUCTION);
        if !(is_inline && usage.is_inline) {
            self.set_hook(lua, if is_inline { INSTRUCTIONS_PER_TICK } else { INSTRUCTIONS_PER_JOB_TICK })?;
        }
        *usage = Usage {
            instruction_count: 0,
            instruction_limit,
            stop: None,
            has_stack_error: false,
            is_inline,
            cancellation: view.get_cancellation(),
            memory_observer: view.get_memory_observer(),
            observed_bytes: 0,
            initial_bytes,
            charged_bytes: initial_bytes,
            peak_bytes: initial_bytes,
            limit_bytes,
            remaining_reuse_bytes: limit_bytes - initial_bytes,
            ..*usage
        };
        REMAINING_REUSE_BYTES.set(is_inline.then_some(usage.remaining_reuse_bytes));
        lua.set_memory_limit(limit_bytes).map(drop)
    }

    /// Lifts the limits of [`Self::begin_run`].
    pub(super) fn end_run(lua: &Lua) {
        REMAINING_REUSE_BYTES.set(None);
        lua.set_memory_limit(0).expect("the interpreter has its own allocator");
    }

    fn set_hook(&self, lua: &Lua, instruction_count: u32) -> mlua::Result<()> {
        let budget = self.clone();
        lua.set_global_hook(HookTriggers::new().every_nth_instruction(instruction_count), move |lua, _| {
            budget.handle_tick(lua, instruction_count.into()).map(|()| VmState::Continue)
        })
    }

    /// Returns whether the memory limit may have kept the stack from growing during this run. The stack is a part of
    /// the heap, and it grows by its own size or by the values that one call pushes.
    pub(super) fn may_lack_stack_memory(&self, lua: &Lua) -> bool {
        let usage = self.lock_usage();
        let peak_bytes = usage.peak_bytes.max(lua.used_memory());
        peak_bytes + peak_bytes.max(MAX_PUSHED_BYTES) > usage.limit_bytes
    }

    /// Stops the run with [`Stop::Unsupported`].
    pub(super) fn refuse_script(&self, message: impl Into<String>) -> mlua::Error {
        self.lock_usage().stop_run(Stop::Unsupported(message.into()))
    }

    pub(super) fn charge_instructions(&self, count: u64) -> mlua::Result<()> {
        self.lock_usage().charge_instructions(count)
    }

    /// Charges for one node of an encoding whose size has grown from `old_bytes` to `new_bytes`.
    pub(super) fn charge_encoding(&self, old_bytes: usize, new_bytes: usize) -> mlua::Result<()> {
        /// Passing a value between Lua and Rust costs about this many instructions.
        const INSTRUCTIONS_PER_VALUE: usize = 16;

        let mut usage = self.lock_usage();
        if new_bytes > MAX_SCRIPT_MEMORY_BYTES {
            return Err(usage.stop_run(Stop::Memory));
        }
        let used_bytes = usage.charged_bytes + new_bytes;
        usage.report_memory(used_bytes);
        usage.charge_instructions(
            (INSTRUCTIONS_PER_VALUE + (new_bytes - old_bytes) / BYTES_PER_INSTRUCTION) as u64,
        )
    }

    /// Charges `instruction_count`, and the allocations since the last tick.
    pub(super) fn handle_tick(&self, lua: &Lua, instruction_count: u64) -> mlua::Result<()> {
        let (mut usage, used_bytes) = (self.lock_usage(), lua.used_memory());
        usage.peak_bytes = usage.peak_bytes.max(used_bytes);
        usage.report_memory(used_bytes);
        let mut extra_count = used_bytes.saturating_sub(usage.charged_bytes) / BYTES_PER_INSTRUCTION;
        if let Some(remaining_bytes) = REMAINING_REUSE_BYTES.get() {
            let old_bytes = std::mem::replace(&mut usage.remaining_reuse_bytes, remaining_bytes);
            extra_count += (old_bytes - remaining_bytes) / BYTES_PER_INSTRUCTION;
        }
        if usage.is_inline {
            extra_count += used_bytes.saturating_sub(usage.initial_bytes) / HEAP_BYTES_PER_INLINE_INSTRUCTION;
        }
        usage.charge_instructions(instruction_count + extra_count as u64)?;
        usage.collect_garbage_if_due(lua)
    }
}
