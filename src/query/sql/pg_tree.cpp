// The tree comes by way of Protocol Buffers, since the library's JSON loses the value of every negative integer.
#include "query/sql/pg_tree.hpp"

#include <fmt/format.h>
#include <pg_query.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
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

// After one of these even a keyword is a name, as in `from order` or `tags.Version`.
bool introduces_name(const PgQuery__ScanToken& token) {
    return token.token == PG_QUERY__TOKEN__FROM || token.token == PG_QUERY__TOKEN__AS || int{token.token} == '.';
}

std::string unquoted(std::string_view word) {
    if (!word.starts_with('"')) return std::string(word);
    return boost::replace_all_copy(std::string(word.substr(1, word.size() - 2)), "\"\"", "\"");
}

// It also parts `!=-1`, which PostgreSQL would read as one operator and a number.
PgTree with_stand_ins(const std::string& text) {
    const Owned scanned(pg_query_scan(text.c_str()), pg_query_free_scan_result);
    require_no(scanned.result.error);
    const auto release = [](PgQuery__ScanResult* result) { pg_query__scan_result__free_unpacked(result, nullptr); };
    const std::unique_ptr<PgQuery__ScanResult, decltype(release)> result(
        pg_query__scan_result__unpack(nullptr, scanned.result.pbuf.len, bytes_of(scanned.result.pbuf)));
    std::vector<PgQuery__ScanToken*> tokens(result->tokens, result->tokens + result->n_tokens);
    std::erase_if(tokens, [](const PgQuery__ScanToken* token) {
        return token->token == PG_QUERY__TOKEN__SQL_COMMENT || token->token == PG_QUERY__TOKEN__C_COMMENT;
    });
    require_few_words(tokens);

    PgTree tree;
    std::size_t copied = 0;
    bool expects_name = false;
    for (std::size_t place = 0; place < tokens.size(); ++place) {
        const PgQuery__ScanToken& token = *tokens[place];
        if (token.token == PG_QUERY__TOKEN__UIDENT) throw Failure("a name with U& is not supported in a query");
        const auto start = static_cast<std::size_t>(token.start);
        const std::string_view word = std::string_view(text).substr(start, token.end - token.start);
        if (word == "(" || word == ")") {
            const std::size_t location = tree.text.size() + start - copied;
            tree.brackets.emplace_back(location, tree.open_brackets_at(location) + (word == "(" ? 1 : -1));
        }
        const bool is_keyword = token.keyword_kind != PG_QUERY__KEYWORD_KIND__NO_KEYWORD;
        const bool is_called = place + 1 < tokens.size() && int{tokens[place + 1]->token} == '(';
        const bool is_name = !is_called && (is_keyword ? expects_name : token.token == PG_QUERY__TOKEN__IDENT);
        expects_name = !is_name && introduces_name(token);
        if (!is_name && word != "!=-" && word != "%-") continue;
        tree.text.append(text, copied, start - copied);
        tree.text += is_name ? fmt::format(" \"#{}\" ", tree.names.size())
                             : fmt::format("{} -", word.substr(0, word.size() - 1));
        if (is_name) tree.names.push_back(unquoted(word));
        copied = start + word.size();
    }
    tree.text.append(text, copied);
    return tree;
}

}  // namespace

PgTree parse_with_postgres(std::string_view text) {
    if (text.find('\0') != std::string_view::npos) throw Failure("a query cannot have a zero byte");
    constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";
    const std::string original(text.substr(text.starts_with(byte_order_mark) ? byte_order_mark.size() : 0));
    PgTree tree = with_stand_ins(original);
    const Owned parsed(pg_query_parse_protobuf(tree.text.c_str()), pg_query_free_protobuf_parse_result);
    // The error quotes the author's own words, if they have one too.
    if (parsed.result.error != nullptr)
        require_no(Owned(pg_query_parse_protobuf(original.c_str()), pg_query_free_protobuf_parse_result).result.error);
    require_no(parsed.result.error);
    const PgQueryProtobuf& message = parsed.result.parse_tree;
    tree.result.reset(pg_query__parse_result__unpack(nullptr, message.len, bytes_of(message)),
                      [](PgQuery__ParseResult* result) { pg_query__parse_result__free_unpacked(result, nullptr); });
    return tree;
}

int PgTree::open_brackets_at(std::size_t location) const {
    const auto after = std::ranges::lower_bound(brackets, location, {}, &std::pair<std::size_t, int>::first);
    return after == brackets.begin() ? 0 : std::prev(after)->second;
}

std::string PgTree::as_written(const std::string& name, std::optional<std::size_t> location) const {
    if (name.starts_with('#')) return names.at(std::stoul(name.substr(1)));
    return location ? text.substr(*location, name.size()) : name;
}

}  // namespace tandem::query::sql
