// Bugs that the simulator switches on, one at a time, to show that it would find them. The product has none of them:
// tests/planted compiles the files that name one a second time, for the simulator alone. So never name one in a header.
#pragma once

#ifdef TANDEM_WITH_PLANTED_BUGS
#include <string_view>

namespace tandem {

inline thread_local std::string_view planted_bug;

}  // namespace tandem

#define TANDEM_PLANTED(name) (::tandem::planted_bug == (name))
#else
#define TANDEM_PLANTED(name) false
#endif
