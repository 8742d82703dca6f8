#include "base/check.hpp"

#include <fmt/core.h>

#include <cstdlib>

namespace tandem {

void check_failed(const char* condition, const char* file, int line) {
    fmt::print(stderr, "tandem: broken invariant at {}:{}: {}\n", file, line, condition);
    std::abort();
}

}  // namespace tandem
