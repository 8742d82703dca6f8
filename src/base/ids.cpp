#include "base/ids.hpp"

#include "base/hash.hpp"

namespace tandem {

Point point_of(std::string_view process) {
    return static_cast<Point>(hash64(group_of(process)) >> 32U);
}

}  // namespace tandem
