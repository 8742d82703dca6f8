// Turns a failed system call into a std::system_error that says what was being done.
#pragma once

#include <fmt/core.h>

#include <cerrno>
#include <system_error>

namespace tandem::os {

// Returns `result` unless it is negative: `checked(::open(...), "cannot open {}", name)`.
template <class Result, class... Args>
Result checked(Result result, fmt::format_string<Args...> what, Args&&... args) {
    if (result >= 0) return result;
    const int error = errno;
    throw std::system_error(error, std::generic_category(), fmt::format(what, std::forward<Args>(args)...));
}

}  // namespace tandem::os
