// For a loop over the boxes of a list: `for (const BoxId box : box_ids(map.boxes.size()))`.
#pragma once

#include <boost/range/irange.hpp>

#include "base/ids.hpp"

namespace tandem {

inline auto box_ids(std::size_t count) {
    return boost::irange(static_cast<BoxId>(count));
}

}  // namespace tandem
