// Waiting for a condition that asks a host which has just been started, and may not listen yet.
#pragma once

#include <functional>

#include "client/rest/connection.hpp"
#include "support/eventually.hpp"

namespace tandem::support {

[[nodiscard]] inline bool eventually_answered(const std::function<bool()>& condition) {
    return eventually([&] {
        try {
            return condition();
        } catch (const rest::Unreachable&) {
            return false;
        }
    });
}

}  // namespace tandem::support
