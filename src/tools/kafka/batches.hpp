// Batches of inputs, and the lines with which the cluster answers them.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace tandem::kafka {

inline constexpr std::size_t most_batch_lines = 4000;  // The cluster refuses over 10,000.
inline constexpr std::size_t most_batch_bytes = std::size_t{4} << 20U;

// Returns the cluster's answers.
using PostBatch = std::function<std::string(std::string_view batch)>;

// Empty if no whole line is left.
inline std::string_view take_answer(std::string_view& answers) {
    const std::size_t end = answers.find('\n');
    return end == std::string_view::npos ? "" : std::exchange(answers, answers.substr(end + 1)).substr(0, end);
}

// Posts a line for each item, in as many batches as that takes. `settle` gets each item with its answer, which is empty
// if it had none.
template <class Item>
void post_in_batches(const std::vector<Item>& items, const auto& line_of, const PostBatch& post, const auto& settle) {
    for (std::size_t first = 0, next = 0; first != items.size();) {
        std::string batch;
        while (next != items.size() && next - first < most_batch_lines && batch.size() <= most_batch_bytes)
            batch += line_of(items[next++]);
        const std::string body = post(batch);
        for (std::string_view answers = body; first != next; ++first) settle(items[first], take_answer(answers));
    }
}

enum class Taken : std::uint8_t { no, applied, parked, dropped, perhaps_refused };

// Nearly every answer is one of these, so it is not parsed.
inline Taken taken_in(std::string_view answer) {
    for (const std::string_view start : {R"({"status":"saved")", R"({"status":"duplicate")"}) {
        if (!answer.starts_with(start)) continue;
        answer.remove_prefix(start.size());
        if (answer.starts_with(R"(,"parked":)")) return Taken::parked;
        return answer.starts_with(R"(,"forgotten":true,"perhaps_refused":true)") ? Taken::perhaps_refused
                                                                                 : Taken::applied;
    }
    // As by `resume --skip` or `kill`. That was the operator's choice, and makes no record bad. The whole reason must
    // match, since a handler's can quote any text.
    const bool was_dropped =
        answer.starts_with(R"({"status":"refused","by_handler":true,)"
                           R"("detail":"the input waited at a parked process, and an operator dropped it")");
    return was_dropped ? Taken::dropped : Taken::no;
}

}  // namespace tandem::kafka
