// A broken invariant stops the program, in release builds too. Never use this on input from outside.
#pragma once

namespace tandem {

[[noreturn]] void check_failed(const char* condition, const char* file, int line);

}  // namespace tandem

#define TANDEM_CHECK(condition)                                 \
    (__builtin_expect(static_cast<bool>(condition), 1) ? void() \
                                                       : ::tandem::check_failed(#condition, __FILE__, __LINE__))
