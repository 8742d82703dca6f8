#include "control/census_book.hpp"

#include <algorithm>
#include <array>

namespace tandem {
namespace {

constexpr std::array present_counts{&TypeCensus::processes, &TypeCensus::parked};
constexpr std::array lifetime_counts{&TypeCensus::inputs, &TypeCensus::messages, &TypeCensus::records};

}  // namespace

void CensusBook::add(const from_node::Census& census) {
    restores_[census.shard] = census.restore;
    backlogs_[census.shard] = census.backlogs;
    CensusByType& kept = shards_[census.shard];
    for (auto& [name, type] : kept) {
        for (const auto count : present_counts) type.*count = 0;
    }
    for (const TypeCensus& told : census.types) {
        TypeCensus& type = kept[told.type];
        for (const auto count : present_counts) type.*count = told.*count;
        for (const auto count : lifetime_counts) type.*count = std::max(type.*count, told.*count);
    }
}

void CensusBook::add_ended_names(const std::vector<ShardLoad>& shards) {
    for (const ShardLoad& told : shards) {
        if (told.ended_names_bytes) ended_names_bytes_[told.shard] = *told.ended_names_bytes;
    }
}

std::uint64_t CensusBook::ended_names_bytes() const {
    std::uint64_t sum = 0;
    for (const auto& [shard, bytes] : ended_names_bytes_) sum += bytes;
    return sum;
}

from_node::Census::Restore CensusBook::restore() const {
    auto worst = from_node::Census::Restore::none;
    for (const auto& [shard, restore] : restores_) worst = std::max(worst, restore);
    return worst;
}

CensusByType CensusBook::totals() const {
    CensusByType sums;
    for (const auto& [shard, types] : shards_) {
        for (const auto& [name, type] : types) {
            TypeCensus& sum = sums[name];
            for (const auto count : present_counts) sum.*count += type.*count;
            for (const auto count : lifetime_counts) sum.*count += type.*count;
        }
    }
    return sums;
}

BacklogTotals CensusBook::backlogs() const {
    BacklogTotals sums;
    for (const auto& [shard, parts] : backlogs_) {
        for (const BacklogSummary& part : parts) {
            if (ServiceTotal::service_of(part).empty()) sums[part.spec.name].add(part);
        }
    }
    return sums;
}

ServiceTotals CensusBook::services() const {
    ServiceTotals sums;
    for (const auto& [shard, parts] : backlogs_) {
        for (const BacklogSummary& part : parts) {
            if (const std::string service(ServiceTotal::service_of(part)); !service.empty()) sums[service].add(part);
        }
    }
    return sums;
}

}  // namespace tandem
