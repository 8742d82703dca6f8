// What a node knows of TypeScript's waiting handlers. script/package/own.d.ts declares the same structs.
#pragma once

#include <tandem/fields.hpp>

namespace tandem::schema {

// The purpose of each ask of an async handler, and the message of each of its other timers.
struct AwaitEnded {
    std::int64_t flow = 0;  // The handler's key in `flows_field`, which is about when it began, in microseconds.
    std::int64_t call = 0;  // A place in its journal, or `every_call`.
};
TANDEM_FIELDS(AwaitEnded, flow, call)

inline constexpr std::string_view flows_field = "flows";

// A process that the `initial` of this remark names takes an AwaitEnded of `every_call` for a cancellation.
inline constexpr std::string_view takes_cancellations_remark = "takes cancellations";
inline constexpr std::int64_t every_call = -1;

// That process has no handler for this message, and takes it only by `ctx.receive`.
inline constexpr std::string_view only_received_remark = "only received";
// A module of 0.7.0 has neither.
inline constexpr std::string_view tells_only_received_remark = "tells what is only received";

}  // namespace tandem::schema
