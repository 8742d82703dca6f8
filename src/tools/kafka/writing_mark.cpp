#include "tools/kafka/writing_mark.hpp"

#include "tools/kafka/positions.hpp"

namespace tandem::kafka {
namespace {

constexpr Duration patience_for_a_mark = std::chrono::seconds(3);
constexpr Duration pause_between_marks = std::chrono::seconds(30);

}  // namespace

WritingMark::WritingMark(const ClusterFile& cluster, std::string name, PatientClient& client)
    : name_(std::move(name)),
      client_(client),
      hasty_client_(cluster, patience_for_a_mark),
      found_(read_highest_if_allowed(client, name_)) {}

std::optional<rest::Response> WritingMark::try_to_raise(std::uint64_t number) try {
    return hasty_client_.call(raising(name_, 0, number));
} catch (const rest::Unreachable&) {
    return std::nullopt;
}

void WritingMark::try_to_set() {
    if (stage_ == Stage::set || stage_ == Stage::denied || steady_now() < next_try_) return;
    const std::optional<rest::Response> response = try_to_raise(own_number());
    next_try_ = steady_now() + pause_between_marks;
    stage_ = !response ? Stage::unanswered : response->ok() ? Stage::set : Stage::denied;
    if (response && !response->ok())
        log("The bridge will not notice if Kafka forgets its place, since it cannot keep a position: {}",
            response->problem());
}

void WritingMark::clear() {
    if (stage_ == Stage::set) client_.call(raising(name_, 0, own_number() + 1));
    if (stage_ == Stage::unanswered) try_to_raise(own_number() + 1);
}

}  // namespace tandem::kafka
