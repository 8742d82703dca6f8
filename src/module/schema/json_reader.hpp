// Reads one JSON text (RFC 8259) piece by piece, without building a tree. Unlike a tree, it shows repeated keys, keeps
// every digit of a number, and can hand over a value's text unread, as a batch line's "body" needs.
#pragma once

#include <cstddef>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>

#include "module/schema/schema.hpp"

namespace tandem::schema {

// Thrown by any JsonReader call. The text says what is wrong and at which byte.
class JsonError : public std::runtime_error {
public:
    using std::runtime_error::runtime_error;
};

enum class JsonKind { null, boolean, number, string, array, object };

// Such as "a string".
std::string_view describe(JsonKind kind);

class JsonReader {
public:
    // Skips a byte-order mark. The default depth leaves room for an envelope around the deepest message.
    explicit JsonReader(std::string_view text, std::size_t max_depth = max_input_depth + 1);

    [[nodiscard]] bool at_end();  // Only white space is left.
    void expect_end();
    [[nodiscard]] JsonKind peek();

    void null();
    bool boolean();
    std::string_view number();  // As it was written.
    std::string_view string();  // Unescaped, valid UTF-8. Valid until the next string or key is read.
    std::string_view skip();    // The text of the next value, which is checked.
    // For a value that nobody will look at. It finds only where that ends, and so takes any depth, any bytes in a
    // string, and any word, such as NaN.
    void pass_over();

    // Calls `read_item()`, which must read one value, for each item.
    template <class ReadItem>
    void array(ReadItem&& read_item) {
        if (!open('[', ']')) return;
        do {
            read_item();
        } while (more(']'));
    }

    // Calls `read_value(key)`, which must read one value, for each member. The key lasts as a string() does.
    template <class ReadValue>
    void object(ReadValue&& read_value) {
        if (!open('{', '}')) return;
        do {
            read_value(key());
        } while (more('}'));
    }

    // As `object`, for members with a key that `is_wanted`. It passes over the others, whatever their keys hold.
    template <class IsWanted, class ReadValue>
    void wanted_members(IsWanted&& is_wanted, ReadValue&& read_value) {
        if (!open('{', '}')) return;
        do {
            const std::optional<std::string_view> name = key_if_text();
            name&& is_wanted(*name) ? read_value(*name) : pass_over();
        } while (more('}'));
    }

private:
    bool open(char opening, char closing);
    bool more(char closing);
    std::string_view key();
    std::optional<std::string_view> key_if_text();
    void pass_over_string();
    char next();
    bool take(char wanted);
    void word(std::string_view wanted);
    void digits();
    void plain_characters();
    void unescape();
    char32_t escaped_code_point();
    char32_t hex_digits();
    [[noreturn]] void fail(std::string_view cause) const;
    [[noreturn]] void expected(std::string_view what) const;

    std::string_view text_;
    std::size_t at_ = 0;
    std::size_t depth_ = 0;
    std::size_t max_depth_;
    std::string unescaped_;
};

}  // namespace tandem::schema
