// Which boxes a founding must hear from, and which of them founds, as far as one map can tell.
#pragma once

#include <set>
#include <vector>

#include "cluster/map/map.hpp"

namespace tandem::etcd {

class Electorate {
public:
    // `gone` are those that an operator has named. `boxes` must outlive this.
    Electorate(const std::vector<Box>& boxes, const std::set<BoxId>& gone);

    // All that are polled. The first is the founder, and each is the deputy of the one before.
    [[nodiscard]] const std::vector<BoxId>& boxes() const { return order_; }
    // Whether the rest are sure to hold the newest map between them, even if two of their disks are old or empty.
    [[nodiscard]] bool can_do_without(const std::set<BoxId>& absent) const;

private:
    const std::vector<Box>* all_;
    std::vector<BoxId> order_;
};

}  // namespace tandem::etcd
