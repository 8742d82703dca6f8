// The tree comes by way of Protocol Buffers, since the library's JSON loses the value of every negative integer.
#include "query/sql/pg_tree.hpp"

#include <fmt/format.h>
#include <pg_query.h>

#include <algorithm>
#include <span>
#include <utility>

#include "query/failure.hpp"

namespace tandem::query::sql {
namespace {

template <class Result>
struct Owned {
    Owned(Result result, void (*release)(Result)) : result(result), release(release) {}
    Owned(const Owned&) = delete;
    Owned& operator=(const Owned&) = delete;
    ~Owned() { release(result); }

    Result result;
    void (*release)(Result);
};

const std::uint8_t* bytes_of(const PgQueryProtobuf& message) {
    return reinterpret_cast<const std::uint8_t*>(message.data);
}

void require_no(const PgQueryError* error) {
    constexpr std::size_t longest = 200;
    if (error == nullptr) return;
    const std::string_view message = std::string_view(error->message).substr(0, longest);
    const bool is_near_word =
        message.ends_with('"') && std::isalpha(static_cast<unsigned char>(message.end()[-2])) != 0;
    throw Failure(is_near_word ? fmt::format("{}. {}", message, hint_on_keywords) : std::string(message));
}

bool is_constant(const PgQuery__ScanToken& token) {
    return token.token == PG_QUERY__TOKEN__ICONST || token.token == PG_QUERY__TOKEN__FCONST ||
           token.token == PG_QUERY__TOKEN__SCONST;
}

// A list of constants is flat, so it may be as long as a request can hold.
void require_few_words(std::span<PgQuery__ScanToken* const> tokens) {
    std::size_t words = 0;
    int depth = 0;
    bool begins_item = false;
    for (const PgQuery__ScanToken* const token : tokens) {
        const int letter = token->token;
        depth += letter == '(' ? 1 : letter == ')' ? -1 : 0;
        const bool is_sign = std::exchange(begins_item, letter == ',' && depth > 0) && letter == '-';
        if (!is_constant(*token) && !begins_item && !is_sign) ++words;
    }
    if (words > limits::words)
        throw Failure(
            fmt::format("a query may have {} names, keywords and operators, and this has {}", limits::words, words));
}

// PostgreSQL folds a name to lower case unless it is quoted, and takes `order` or `user` for no table. It also reads
// `!=-1` as one operator and a number.
std::string respell(const std::string& text) {
    const Owned scanned(pg_query_scan(text.c_str()), pg_query_free_scan_result);
    require_no(scanned.result.error);
    const auto release = [](PgQuery__ScanResult* result) { pg_query__scan_result__free_unpacked(result, nullptr); };
    const std::unique_ptr<PgQuery__ScanResult, decltype(release)> result(
        pg_query__scan_result__unpack(nullptr, scanned.result.pbuf.len, bytes_of(scanned.result.pbuf)));
    const std::span tokens(result->tokens, result->n_tokens);
    require_few_words(tokens);

    std::string spelt;
    std::size_t copied = 0;
    bool follows_from_or_as = false;
    for (const PgQuery__ScanToken* const token : tokens) {
        const auto start = static_cast<std::size_t>(token->start);
        const std::string_view word = std::string_view(text).substr(start, token->end - token->start);
        const bool is_keyword = token->keyword_kind != PG_QUERY__KEYWORD_KIND__NO_KEYWORD;
        const bool is_name = is_keyword ? follows_from_or_as && token->token != PG_QUERY__TOKEN__SELECT
                                        : token->token == PG_QUERY__TOKEN__IDENT && !word.starts_with('"');
        follows_from_or_as = !is_name && (token->token == PG_QUERY__TOKEN__FROM || token->token == PG_QUERY__TOKEN__AS);
        if (!is_name && word != "!=-" && word != "%-") continue;
        spelt.append(text, copied, start - copied);
        spelt += is_name ? fmt::format(" \"{}\" ", word) : fmt::format("{} -", word.substr(0, word.size() - 1));
        copied = start + word.size();
    }
    return spelt.append(text, copied);
}

}  // namespace

PgTree parse_with_postgres(std::string_view text) {
    if (text.find('\0') != std::string_view::npos) throw Failure("a query cannot have a zero byte");
    constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";
    const std::string original(text.substr(text.starts_with(byte_order_mark) ? byte_order_mark.size() : 0));
    const Owned parsed(pg_query_parse_protobuf(respell(original).c_str()), pg_query_free_protobuf_parse_result);
    // The error quotes the author's own words, if they have one too.
    if (parsed.result.error != nullptr)
        require_no(Owned(pg_query_parse_protobuf(original.c_str()), pg_query_free_protobuf_parse_result).result.error);
    require_no(parsed.result.error);
    const PgQueryProtobuf& tree = parsed.result.parse_tree;
    return {pg_query__parse_result__unpack(nullptr, tree.len, bytes_of(tree)),
            [](PgQuery__ParseResult* result) { pg_query__parse_result__free_unpacked(result, nullptr); }};
}

}  // namespace tandem::query::sql
