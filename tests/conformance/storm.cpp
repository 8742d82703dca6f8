#include "conformance/storm.hpp"

#include <utility>

namespace tandem::conformance {

namespace json = boost::json;

json::value Storm::answer(const SentInput& input) {
    std::erase_if(strays_, [&](const SentInput& stray) { return happens(15) && !serve(stray).is_null(); });
    if (std::exchange(has_just_hung_up_, false) && turns_away_ && happens(60)) return "turn away";
    if (!happens(30)) return serve(input);
    strays_.push_back(input);
    if (happens(30)) serve(input);
    has_just_hung_up_ = true;
    return "hang up";
}

std::vector<std::int64_t> Storm::finish() {
    for (const SentInput& stray : std::exchange(strays_, {})) serve(stray);
    return applied_;
}

json::value Storm::serve(const SentInput& input) {
    if (!input.key.empty()) return serve_key(input);
    auto& used = numbered_[input.producer];
    const std::size_t next = used.size() + 1;
    if (input.seq > next) return {{"status", "gap"}, {"expected", next}};
    if (input.seq < next && used[input.seq - 1] == input.amount) return json::object{{"status", "duplicate"}};
    if (input.seq < next) return {{"status", "refused"}, {"reused", true}, {"next", next}, {"detail", "used"}};
    if (input.amount && is_invalid(*input.amount)) return {{"status", "refused"}, {"detail", "invalid"}};
    used.push_back(input.amount);
    if (input.amount) applied_.push_back(*input.amount);
    return json::object{{"status", "saved"}};
}

json::value Storm::serve_key(const SentInput& input) {
    json::value kept = {{"status", "refused"}, {"kept", true}, {"detail", "invalid"}};
    if (const auto used = is_applied_by_key_.find(input.key); used != is_applied_by_key_.end())
        return used->second ? json::object{{"status", "duplicate"}} : kept;
    const std::int64_t amount = input.amount.value_or(0);
    const bool is_valid = !is_invalid(amount);
    if (!is_valid && !input.wants_final_outcome) return {{"status", "refused"}, {"detail", "invalid"}};
    is_applied_by_key_.emplace(input.key, is_valid);
    if (!is_valid) return kept;
    applied_.push_back(amount);
    return json::object{{"status", "saved"}};
}

}  // namespace tandem::conformance
