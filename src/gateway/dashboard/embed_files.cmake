# cmake -DFILES=... -DOUTPUT=... -P embed_files.cmake: writes the source that defines dashboard_files().
set(entries "")
foreach(path IN LISTS FILES)
    get_filename_component(name ${path} NAME)
    file(READ ${path} hex HEX)
    string(REGEX REPLACE "(..)" "\\\\x\\1" escaped "${hex}")
    string(APPEND entries "        {\"${name}\", \"${escaped}\"sv},\n")
endforeach()
file(WRITE ${OUTPUT} "#include \"gateway/http/dashboard_files.hpp\"

std::span<const tandem::gateway::EmbeddedFile> tandem::gateway::dashboard_files() {
    using namespace std::string_view_literals;
    static constexpr EmbeddedFile files[] = {
${entries}    };
    return files;
}
")
