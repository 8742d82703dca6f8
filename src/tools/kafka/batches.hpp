// Batches of inputs, and the lines with which the cluster answers them.
#pragma once

#include <cstdint>
#include <string_view>
#include <utility>

namespace tandem::kafka {

inline constexpr std::size_t most_batch_lines = 4000;  // The cluster refuses over 10,000.
inline constexpr std::size_t most_batch_bytes = std::size_t{4} << 20U;

// Empty if no whole line is left.
inline std::string_view take_answer(std::string_view& answers) {
    const std::size_t end = answers.find('\n');
    return end == std::string_view::npos ? "" : std::exchange(answers, answers.substr(end + 1)).substr(0, end);
}

enum class Taken : std::uint8_t { no, applied, parked, perhaps_dropped, perhaps_refused };

// Nearly every answer is one of these, so it is not parsed.
inline Taken taken_in(std::string_view answer) {
    for (const std::string_view start : {R"({"status":"saved")", R"({"status":"duplicate")"}) {
        if (!answer.starts_with(start)) continue;
        answer.remove_prefix(start.size());
        if (answer.starts_with(R"(,"parked":)")) return Taken::parked;
        return answer.starts_with(R"(,"forgotten":true,"perhaps_refused":true)") ? Taken::perhaps_refused
                                                                                 : Taken::applied;
    }
    // As by `resume --skip` or `kill`, which makes no record bad. But a handler can give the same reason, so only the
    // queue of refusals can tell.
    const bool was_dropped =
        answer.starts_with(R"({"status":"refused","by_handler":true,)"
                           R"("detail":"the input waited at a parked process, and an operator dropped it")");
    return was_dropped ? Taken::perhaps_dropped : Taken::no;
}

}  // namespace tandem::kafka
