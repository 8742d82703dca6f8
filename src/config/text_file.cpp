#include "config/text_file.hpp"

#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <memory>
#include <sstream>
#include <system_error>

namespace tandem {

std::string read_whole_file(const std::filesystem::path& file) {
    const std::ifstream in(file, std::ios::binary);
    if (!in || std::filesystem::is_directory(file)) {
        throw std::system_error(in ? EISDIR : errno, std::generic_category(), "cannot read " + file.string());
    }
    std::ostringstream text;
    text << in.rdbuf();
    return std::move(text).str();
}

std::string read_text_file(const std::filesystem::path& file) {
    constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";
    std::string text = read_whole_file(file);
    if (text.starts_with(byte_order_mark)) text.erase(0, byte_order_mark.size());
    return text;
}

void write_secret_file(const std::filesystem::path& file, std::string_view text) {
    std::string draft = file.string() + ".XXXXXX";
    const int descriptor = mkstemp(draft.data());  // Creates it with mode 0600.
    const std::unique_ptr<FILE, int (*)(FILE*)> out(descriptor < 0 ? nullptr : fdopen(descriptor, "w"), &std::fclose);
    if (!out || std::fwrite(text.data(), 1, text.size(), out.get()) != text.size() || std::fflush(out.get()) != 0 ||
        fsync(descriptor) != 0) {
        throw std::system_error(errno, std::generic_category(), "cannot write " + file.string());
    }
    std::filesystem::rename(draft, file);
}

}  // namespace tandem
