#include "query/failure.hpp"

#include <fmt/format.h>

#include <utility>

namespace tandem::query {

void require_room(std::size_t bytes, limits::Memory most) {
    if (bytes <= most.of_one) return;
    throw Failure(fmt::format("the query's rows or groups take more than the {} MiB that a query may hold. Narrow it "
                              "with where or limit, group by less, or use tandem export",
                              most.of_one >> 20U),
                  Fault::too_large);
}

void Allowance::hold(std::size_t bytes) {
    require_room(bytes, most_);
    const bool grows = bytes > bytes_;
    const std::size_t all = *all_ += bytes - std::exchange(bytes_, bytes);
    if (grows && all > most_.of_all)
        throw Failure("other queries hold all the memory that queries may", Fault::passing);
}

}  // namespace tandem::query
