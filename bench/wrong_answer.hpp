// The cluster broke a promise. The run ends and has no figures.
#pragma once

#include <fmt/core.h>

#include <stdexcept>

namespace tandem::bench {

class WrongAnswer : public std::runtime_error {
public:
    template <class... Args>
    explicit WrongAnswer(fmt::format_string<Args...> what, Args&&... args)
        : std::runtime_error("wrong answer: " + fmt::format(what, std::forward<Args>(args)...)) {}
};

}  // namespace tandem::bench
