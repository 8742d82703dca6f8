set(TANDEM_ZONEINFO /usr/share/zoneinfo CACHE PATH "The time zones that modules are built with")

# Gives the target the rules that ctx.zone() reads. They are a library's only member, so a module that never asks for a
# zone does not grow.
function(tandem_link_zones name)
    if(NOT TARGET tandem_zones)
        set(source ${CMAKE_BINARY_DIR}/tandem_zones.cpp)
        tandem_write_zones(${source})
        add_library(tandem_zones STATIC EXCLUDE_FROM_ALL ${source})
        target_compile_options(tandem_zones PRIVATE -fno-sanitize=all) # As the modules that link it.
    endif()
    target_link_libraries(${name} PRIVATE tandem_zones)
endfunction()

# In the layout that include/tandem/zone_file.hpp reads.
function(tandem_write_zones source)
    set(catalogue ${TANDEM_ZONEINFO}/tzdata.zi)
    set(zones)
    if(EXISTS ${catalogue})
        set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${catalogue})
        file(SHA256 ${catalogue} edition)
        file(STRINGS ${catalogue} zones REGEX "^[ZL] ")
        list(TRANSFORM zones REPLACE "^(Z|L [^ ]+) ([^ ]+).*" "\\2")
        list(SORT zones)
    endif()

    set(count 0)
    set(table "")
    set(contents "")
    foreach(zone IN LISTS zones)
        if(NOT EXISTS ${TANDEM_ZONEINFO}/${zone})
            continue()
        endif()
        file(REAL_PATH ${TANDEM_ZONEINFO}/${zone} path)
        string(MD5 file ${path})
        if(NOT has_${file})
            set(has_${file} TRUE)
            string(APPEND contents ".Lfile${file}: .incbin \"${path}\"\n")
        endif()
        string(APPEND table ".long .Lname${count} - tandem_zone_table, .Lfile${file} - tandem_zone_table\n")
        string(APPEND contents ".Lname${count}: .asciz \"${zone}\"\n")
        math(EXPR count "${count} + 1")
    endforeach()

    file(CONFIGURE OUTPUT ${source} @ONLY CONTENT [[
// Generated from the time zones whose catalogue has the hash @edition@.
asm(R"(
.pushsection .rodata.tandem_zones, "a"
.globl tandem_zone_count, tandem_zone_table
.hidden tandem_zone_count, tandem_zone_table
.balign 4
tandem_zone_count: .long @count@
tandem_zone_table:
@table@@contents@.popsection
)");
]])
endfunction()
