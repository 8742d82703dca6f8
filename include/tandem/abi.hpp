// The whole interface between a module and the node that runs it. Only C types cross it, and never an exception.
// Users never see it: <tandem/tandem.hpp> implements the module's side.
//
// A message is a 4-byte little-endian fingerprint of its type's name and fields, then its body.
//
// A struct here may only grow at its end. A module says how large each was in its headers, so a node takes what the
// module lacks to be zero, and refuses a module that would use more than the node has.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tandem::abi {
extern "C" {

inline constexpr std::uint32_t version = 2;  // In version 1, Module ended at `failure`.

// Borrowed for the length of one call.
struct Bytes {
    const char* data;
    std::size_t size;
};

// Where a module writes. It advances `at`, and calls `grow` to have at least `count` bytes between `at` and `end`.
struct Output {
    char* at;
    char* end;
    void (*grow)(Output* output, std::size_t count);
};

// Why the node turned a call down, or null. The module throws it into the handler, so it need only outlive the call.
using Refusal = const char*;

struct Context;

// As tandem::Asker.
struct Asker {
    Bytes process;
    bool is_client;
    std::uint64_t producer;
    std::uint64_t number;
};

// How the message that is being handled ends an ask, or follows its end.
struct Ending {
    enum class Kind : std::uint32_t { reply, timeout, late };  // For a timeout, the message is the purpose.
    Kind kind;
    Bytes purpose;         // For a reply: the message that was given to `ask`.
    std::int64_t sent_us;  // For a late reply. For a timeout it holds the bits below, which earlier nodes leave clear.
};

inline constexpr std::int64_t timeout_had_no_effect = 1;
inline constexpr std::int64_t timeout_was_cancelled = 2;

// What `*timer` holds, in place of 0, when `after` is called for a time on the clocks. Earlier nodes ignore it, whereas
// they would refuse a module that had a call of its own for this.
inline constexpr std::uint64_t timer_is_dated = 1;

// What a handler may ask of the node. None of these may throw.
struct Calls {
    Refusal (*send)(Context* context, Bytes to, Bytes message);
    Refusal (*emit)(Context* context, Bytes message);
    Refusal (*reply)(Context* context, Bytes message);
    // `delay_us` is not negative and at most a thousand years. `*timer` must not be set to 0, the empty id.
    Refusal (*after)(Context* context, std::int64_t delay_us, Bytes message, std::uint64_t* timer);
    void (*cancel)(Context* context, std::uint64_t timer);
    std::uint64_t (*random)(Context* context);
    void (*exit)(Context* context);
    Refusal (*watch)(Context* context, Bytes name);
    // Durations and `*timer` are as for `after`.
    Refusal (*ask)(Context* context, Bytes to, Bytes message, std::int64_t timeout_us, Bytes purpose,
                   std::uint64_t* timer);
    Refusal (*every)(Context* context, std::int64_t period_us, Bytes message, std::uint64_t* timer);
    void (*defer)(Context* context, Asker* asker);
    Refusal (*reply_to)(Context* context, const Asker* asker, Bytes message);
    Refusal (*refuse)(Context* context, Bytes why);
    void (*log)(Context* context, Bytes line);
    Refusal (*broadcast)(Context* context, Bytes prefix, Bytes message);
    Refusal (*after_delivered)(Context* context, std::int64_t time_us, Bytes message, std::uint64_t* timer);
    // `*value` is an object that the table's ProcessType has made. It lasts until the handler returns.
    Refusal (*table)(Context* context, std::uint32_t fingerprint, const void** value);
    // At least `size` bytes on a page boundary, or null. They start as zeros, and then hold whatever a handler of any
    // module last left there. So they are for caches that are checked before use, and never for state.
    void* (*scratch)(std::size_t size);
    // The name of the token that sent this input. A module that uses it makes the remark `reads_caller`.
    Bytes (*caller)(Context* context);
    // As `cancel`, and says whether the ask may have taken effect. If `timer` is 0, `purpose` names a timer that an
    // earlier event has set. A module whose author uses it makes the remark `ends_asks`.
    bool (*end_ask)(Context* context, std::uint64_t timer, Bytes purpose);
};

struct Context {
    const Calls* calls;
    void* node;  // The node's own; the module never looks at it.
    Bytes self;
    Bytes sender;
    std::int64_t now_us;   // Since 1970.
    const Ending* ending;  // Usually null.
};

// Wherever there is an `error`, a call that returns `threw` has written the exception's text to it.
enum class Status : std::uint32_t {
    ok,
    unknown_message,  // The fingerprint is not of a message that this type accepts. Nothing ran.
    malformed,        // The bytes are not a value of the type.
    threw,
};

// Both take a constructed process.
using Load = Status (*)(void* process, Bytes state, Output* error);

// A process is a native object, in `size` bytes that the node provides. It must not be moved.
struct ProcessType {
    std::size_t size;
    std::size_t alignment;
    Status (*construct)(void* process, Output* error);
    void (*destroy)(void* process);
    void (*save)(const void* process, Output* state);
    Load load;
    Status (*handle)(void* process, Context* context, Bytes message, Output* error);
    const Load* upgrades;  // One for each of the description's `upgrades_from`.
};

// Takes the body of an earlier message, and writes the whole of the later one.
using UpgradeMessage = Status (*)(Bytes earlier, Output* later, Output* error);

struct Sizes {
    std::uint32_t module;
    std::uint32_t process_type;
    std::uint32_t context;
    std::uint32_t calls;
};

struct Module {
    std::uint32_t version;
    Bytes description;             // An encoded tandem::description::Module.
    const ProcessType* processes;  // In the order of the description's.
    Refusal failure;               // Set if TANDEM_MODULE's body threw. Then the pointers are not valid.
    Sizes sizes;
    // One for each of the description's `message_hooks`. Then one for each `reloaded` or `vetted` remark, in their
    // order. The first kind decodes the message and encodes it again. The second fails if a SavedAs changes a value.
    const UpgradeMessage* message_upgrades;
    const ProcessType* tables;  // In the order of the description's. They handle nothing.
};

inline constexpr Sizes sizes{sizeof(Module), sizeof(ProcessType), sizeof(Context), sizeof(Calls)};
// For a module without the remark `ends_asks`, which a node of 0.6.1 can therefore run.
inline constexpr Sizes sizes_without_end_ask{sizes.module, sizes.process_type, sizes.context, offsetof(Calls, end_ask)};

// What TANDEM_MODULE defines. The result is valid for as long as the module stays loaded.
using Entry = const Module* (*)();
inline constexpr const char* entry_symbol = "tandem_module";
}
}  // namespace tandem::abi
