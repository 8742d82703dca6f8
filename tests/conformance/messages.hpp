// The types that the scripted boxes and the C++ driver exchange.
#pragma once

#include <tandem/client.hpp>

namespace tandem::conformance {

struct Add {
    std::int64_t amount = 0;
};
TANDEM_FIELDS(Add, amount)

struct Total {
    std::int64_t total = 0;
};
TANDEM_FIELDS(Total, total)

}  // namespace tandem::conformance
