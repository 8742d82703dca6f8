// Frames and plans as text, for traces.
#pragma once

#include <fmt/format.h>

#include <boost/core/demangle.hpp>

#include "base/wire.hpp"
#include "cluster/map/map.hpp"

namespace tandem::sim {

// The fields in order. Bytes and lists show only their size.
template <class T>
std::string describe(const T& value) {
    if constexpr (std::is_same_v<T, Term>) {
        return fmt::format(" {}.{}.b{}", static_cast<std::uint32_t>(epoch_of(value)), round_of(value), box_of(value));
    } else if constexpr (std::is_enum_v<T> || std::is_integral_v<T>) {
        return fmt::format(" {}", static_cast<std::uint64_t>(value));
    } else if constexpr (wire::Text<T> || wire::List<T>) {
        return fmt::format(" [{}]", value.size());
    } else if constexpr (wire::Optional<T>) {
        return value ? describe(*value) : " -";
    } else if constexpr (wire::Moment<T> || wire::Span<T>) {
        return " time";
    } else {
        std::string text;
        boost::pfr::for_each_field(value, [&](const auto& field) { text += describe(field); });
        return text;
    }
}

template <class Family>
std::string describe_frames(ByteView frames) {
    std::string text;
    wire::for_each_frame<Family>(frames, [&](const auto& frame) {
        const std::string type = boost::core::demangle(typeid(frame).name());
        text += fmt::format("  {}{};", type.substr(type.rfind(':') + 1), describe(frame));
    });
    return text;
}

// A member that is not complete has a question mark.
inline std::string describe_plan(const ShardPlan& plan) {
    std::string text = fmt::format("epoch {}, led in{}", static_cast<std::uint32_t>(plan.epoch), describe(plan.led));
    for (const LineUp& line_up : plan.line_ups) {
        text += fmt::format(", from {}:", static_cast<std::uint32_t>(line_up.since));
        for (const Member& member : line_up.members)
            text += fmt::format(" b{}{}", member.box, member.complete ? "" : "?");
    }
    if (!plan.former.empty()) text += fmt::format(", formerly b{}", fmt::join(plan.former, " b"));
    return text;
}

}  // namespace tandem::sim
