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
    if constexpr (std::is_enum_v<T> || std::is_integral_v<T>) {
        return fmt::format(" {}", static_cast<std::uint64_t>(value));
    } else if constexpr (wire::Text<T> || wire::List<T>) {
        return fmt::format(" [{}]", value.size());
    } else if constexpr (wire::Optional<T>) {
        return value ? describe(*value) : " -";
    } else if constexpr (wire::Moment<T>) {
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

// A joiner has a question mark.
inline std::string describe_plan(const ShardPlan& plan) {
    std::string text = fmt::format("epoch {}", static_cast<std::uint32_t>(plan.epoch));
    if (plan.phase != Phase::running) text += plan.phase == Phase::unborn ? " unborn" : " recovering";
    for (const Member& member : plan.members) text += fmt::format(" b{}{}", member.box, member.complete ? "" : "?");
    if (!plan.keepers.empty()) text += fmt::format(", kept by b{}", fmt::join(plan.keepers, " b"));
    return text;
}

}  // namespace tandem::sim
