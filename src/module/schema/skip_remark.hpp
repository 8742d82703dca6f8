#pragma once

#include <string_view>

namespace tandem::schema {

// The process `initial` keeps something for each timer of this type. If an operator skips one, the process gets its
// message once more, as a late reply.
inline constexpr std::string_view hears_of_skips_remark = "hears of skips";

}  // namespace tandem::schema
