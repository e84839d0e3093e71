//! Sizes, durations, ranges and selection files.

use std::time::Duration;

use cep_layout::*;

fn format_patterns(bytes: &[u8]) -> String {
    let format =
        |named: NamedPattern| format!("{}={}", named.file.unwrap_or_default(), named.pattern);
    match parse_selection_file(bytes) {
        Ok(file) => file
            .patterns
            .into_iter()
            .map(format)
            .collect::<Vec<_>>()
            .join(" "),
        Err(error) => error.to_string(),
    }
}

#[test]
fn equivalent_files_give_the_same_patterns() {
    let expected = "a.nc=1024:2000000 b.nc=0:640:2880:120";
    let files = [
        r#"[["a.nc", 1024, 2000000], ["b.nc", 0, 640, 2880, 120]]"#,
        "\u{feff} [[\"a.nc\", 1024.0, 2e6], [\"b.nc\", 0, \"640\", 2880, 120]]",
        "a.nc,1024,2000000\nb.nc,0,640,2880,120",
        "# from numpy\na.nc 1.024000e+03  2.000000e+06\r\n  b.nc 0.000e+00 640 2880 120\n",
        "File Start Len Stride Count\na.nc 1024 2000000\nb.nc 0 640 2880 120",
        "Ranges for run 7\n\na.nc, 1KiB, \"2 MB\",,\n# basin\nb.nc,0,640,2880,120\n",
        "\u{feff}file,offset,length,stride,count\r\na.nc,1024.0,\"2,000,000\",,\r\n,,,,\r\nb.nc,0,640,2880,120\r\n",
        "Run 7, basin;;\nCOUNT;Length;File name;Stride;Offset (bytes);Note\n;2.000.000;a.nc;;1024,00;all\n120;640;b.nc;2 880;0",
        "\tfile\toffset\tlength\tstride_1\tcount_1\r0\ta.nc\t1024\t2000000\r1\tb.nc\t0\t640\t2880\t120\r",
        "# file offset length stride count\ra.nc 1024 2000000\r# rows 1 to 120\rb.nc 0 640 2880 120\r",
        "\u{feff}a.nc,1024,2000000\n# c.nc,0,5\n\u{feff}b.nc,0,640,2880,120",
        "file,offset,length,stride,count,note\na.nc,1024,2MB,,,\"two\nlines\"\nb.nc,0,640,2880,120",
    ];
    for file in files {
        assert_eq!(format_patterns(file.as_bytes()), expected, "{file:?}");
    }
    let utf16: Vec<_> = files[6].encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!(format_patterns(&utf16), expected);
    assert_eq!(
        format_patterns(b"0,5\n10,5,20,2,100,3"),
        "=0:5 =10:5:20:2:100:3"
    );
    assert_eq!(format_patterns(b"0 5\r10 5\r"), "=0:5 =10:5");
    assert_eq!(format_patterns(b"#a.nc,0,5"), "#a.nc=0:5");
    assert_eq!(
        format_patterns(b"count2,count1,stride1,stride2,offset,length\n3,2,20,100,10,5"),
        "=10:5:20:2:100:3"
    );
}

#[test]
fn comments_change_nothing_unless_they_are_the_header() {
    for file in [
        "# levels 1,2,3\n100 4096",
        "# offset and length of each basin\n100 4096",
        "# size=4096,start=100\n100,4096",
        "# a,\"b\n100,4096",
        &("# provenance\n".repeat(64) + "100,4096"),
        &(",,\n".repeat(64) + "100,4096"),
        "offset,length\n# length,offset\n100,4096",
        "# length,offset\n4096,100",
        "# length offset\n4096,100",
        "#length offset\n4096,100",
        "length offset\n4096,100",
        "# length0,offset0\n4096,100",
        "# nbytes offset\n4096 100",
        "# offset,length\n# size, start of the second basin\n100,4096",
        "Basin 3 2020\n100,4096",
        "100 , 4096",
        "# columns: length (bytes), offset (bytes)\n4096 100",
        "\"# length\",\"offset\"\n4096,100",
    ] {
        assert_eq!(format_patterns(file.as_bytes()), "=100:4096", "{file:?}");
    }
}

#[test]
fn comment_in_the_standard_order_needs_not_name_each_column() {
    for comment in [
        "offset length",
        "offset length step rows",
        "offset length [stride count]",
    ] {
        let file = format!("# {comment}\n5,10,100,2\na.nc,0,1");
        assert_eq!(format_patterns(file.as_bytes()), "=5:10:100:2 a.nc=0:1");
    }
}

#[test]
fn comment_that_describes_other_columns_is_refused() {
    for file in [
        "# start end\n1024 3072",
        "# offset,end\n1024,3072",
        "start end\n1024,3072",
        "# first last\n1024,3072",
        "# lengths in KiB\n1,2",
        "# offset,length,KiB\n1,2",
        "# offset (megabyte)\n1,2",
        "# from,to\n1,2",
        "# pos end\n1,2",
        "# lo end\n1 2",
        "# offset and length in float32 elements\n1,2",
        "# offsets in disk blocks\n1,2",
        "# offset and length in chunks, each 4 KiB\n1,2",
        "# offset and length in chunks\n1,2",
        "# byte offsets, lengths in chunks\n1,2",
        "# byte offsets, lengths in chunks of 4 KiB\n1,2",
        "# offsets in rows and lengths in bytes\n1,2",
        "# offset and length in tiles (total 3 MB)\n1,2",
        "# offsets count tiles, tile size 64 KiB\n1,2",
        "# offset as chunk index, each has 512 elements\n1,2",
        "# offsets are multiples of a row, which has 512 elements\n1,2",
        "# offset and length: 4 KiB pages\n1,2",
        "# first last label\n1,2",
        "# first and last included\n1,2",
        "# lo,end\n1,2",
        "# first,last,name\n1,2",
        "# first last stride count\n1,2,9,2",
        "# chunk start, chunk end\n1,2",
        "# first and last byte\n1,2",
        "# offsets of the chunks in KiB\n1,2",
        "# offsets are multiples of 4 KiB\n1,2",
        "# units: 4 KiB\n1,2",
        "# offset length (4 KiB pages)\n1,2",
        "# count,start\n1,2",
        "# start end [0-based]\n1024,3072",
        "# offset,length in 512-byte sectors\n1,2",
        "# [start, stop)\n1024,3072",
        "# start and end of each basin\n1024,3072",
        "# file startByte endByte\na.nc,1024,3072",
        "# start_offset;end_offset\na.nc,1024,3072",
        "# lengths offsets\n2048 1024",
        "# columns: chunk size (bytes), chunk offset (bytes)\n2048 1024",
        "# offset (KiB),length (KiB)\n1,2",
        "# offset [MB] length [MB]\n1 2",
        "# offset_blocks length_blocks\n1 2",
        "# offset and length in elements\n1 2",
        "# rank level offset length\n3,7,1024,2048",
        "# offset length nrows stride\n1024,1024,2,1024",
    ] {
        let result = format_patterns(file.as_bytes());
        assert!(result.contains("line 2: the comment"), "{file:?}: {result}");
    }
}

#[test]
fn note_or_synonym_of_the_standard_columns_is_skipped() {
    for comment in [
        "offsets lengths",
        "position size",
        "offset bytes",
        "offset nbytes",
        "start count",
        "block_offset block_size",
        "offset length row_size n_rows",
        "offset num_bytes",
        "offset length (page-aligned)",
        "byte offsets",
        "Azores High",
        "first basin",
        "last basin",
        "file list",
        "size of each block",
        "block size 4 KiB",
        "ranges to fetch today",
    ] {
        for (row, expected) in [("5,10", "=5:10"), ("5,10,100,2", "=5:10:100:2")] {
            let file = format!("# {comment}\n{row}");
            assert_eq!(format_patterns(file.as_bytes()), expected, "{file:?}");
        }
    }
}

#[test]
fn term_that_names_no_column_in_its_position_is_a_note() {
    for line in [
        "# first and last time step",
        "# first 10 days of last year",
        "First and last month",
        "# offset length of the last time step",
        "# units: K; 12 records",
        "# byte offsets of the HDF5 blocks",
        "# offsets of all records",
        "# offsets in this file",
        "# offset and length in bytes (file size 4 GB)",
        "# byte offsets of the 120 TB snapshot",
        "# byte offsets in results.nc",
        "# offsets in bytes of 12 records",
        "# offsets in bytes (total 4 MB)",
        "# total length 3 KB",
        "# offset,length,note (total 3 KB)",
        "# year end",
        "Month end",
    ] {
        let file = format!("{line}\n5,10");
        assert_eq!(format_patterns(file.as_bytes()), "=5:10", "{file:?}");
    }
}

#[test]
fn error_value_of_a_spreadsheet_is_no_comment() {
    for row in [
        "#N/A,100",
        "#REF!,#REF!",
        "#DIV/0!,100",
        "########,100",
        "#NV",
        "#YOK,100",
    ] {
        for file in [
            format!("0,1\n{row}"),
            format!("{row}\n0,1"),
            format!("offset,length\n{row}"),
        ] {
            assert!(parse_selection_file(file.as_bytes()).is_err(), "{file:?}");
        }
    }
    for comment in [
        "########",
        "### basins ###",
        "#TODO",
        "#basin 3",
        "#2020/07",
    ] {
        assert_eq!(
            format_patterns(format!("0 1\n{comment}").as_bytes()),
            "=0:1"
        );
    }
}

#[test]
fn each_distinct_note_of_any_row_is_returned() {
    let file = "name,offset,length\n,0,1\nheader,1,1\nb.nc,2,1\nheader,3,1";
    let titles = parse_selection_file(file.as_bytes()).unwrap().titles;
    assert_eq!(titles, ["header", "b.nc"]);
}

#[test]
fn skipped_text_that_may_be_a_path_is_returned() {
    for file in [
        "a.nc\n0,1",
        "a.nc 0 10\nb.nc,0,10\nc.nc,0,10",
        "name,offset,length\na.nc,0,1",
        ",offset,length\na.nc,0,1",
        ",,offset,length\na.nc,7,0,1",
    ] {
        assert_eq!(
            parse_selection_file(file.as_bytes()).unwrap().titles,
            ["a.nc"]
        );
    }
}

#[test]
fn mantissa_needs_no_point() {
    assert_eq!(format_patterns(b"0E+00,5e0"), "=0:5");
    assert!(format_patterns(b"0,1E+03").contains("scientific notation"));
}

#[test]
fn ambiguous_or_invalid_files_name_line_and_value() {
    let cases: [(&[u8], &str); 22] = [
        (b"PK\x03\x04\x14\0", "not a text file"),
        (b"0 5\n\n7 many", "line 3: invalid number \"many\""),
        (
            b"0,1.25e+01",
            "line 1: number \"1.25e+01\" is in scientific notation",
        ),
        (
            b"offset;length\r\n\r\n0;1.234\r\n",
            "line 3: ambiguous number \"1.234\"",
        ),
        (b"0;1,234", "line 1: ambiguous number \"1,234\""),
        (
            b"0,1\n1.2E+11,5",
            "line 2: number \"1.2E+11\" is in scientific notation",
        ),
        (b"0,1.5", "line 1: invalid number \"1.5\""),
        (b"0,-1", "line 1: invalid number \"-1\""),
        (b"0,1,2", "line 1: invalid range \"0:1:2\""),
        (b"start,end\n10,20", "line 1: row \"start,end\" is neither"),
        (
            b"offset,length,step,repeat\n0,1,2,3",
            "line 2: column \"step\" has the number \"2\"",
        ),
        (b"offset,length,stride\n0,1,2", "line 1: header has"),
        (
            b"offset,length\n0,1,234",
            "line 2: column \"3\" has the number \"234\"",
        ),
        (
            b"offset,length,note\n0,1,\"a\n5,1,b",
            "line 2: a quoted field",
        ),
        (b"354,716 640", "line 1: ambiguous row \"354,716 640\""),
        (b"1,073,741,824 512", "line 1: ambiguous row"),
        (b"0,1\n# length,offset\n5,1", "line 3: the comment"),
        (b"# length and offset of a run\n5 1", "line 2: the comment"),
        (b"120,26\noffset,length\n0,1", "line 2: the header follows"),
        (b"0,1,4,2\n9,1,0,0", "line 2: a stride and a count of 0"),
        (b"\xe9.nc,0,1", "line 1: file name"),
        (b"[[0, 1],\n[0, 1, 9223372036854775808, 3]]", "overflows"),
    ];
    for (file, expected) in cases {
        let message = format_patterns(file);
        assert!(message.contains(expected), "{message:?} lacks {expected:?}");
    }
}

#[test]
fn sizes_ranges_and_durations_accept_units() {
    let sizes = [
        ("64MiB", 64 << 20),
        ("64MB", 64_000_000),
        ("1.125 gb", 1_125_000_000),
        ("1_000", 1000),
    ];
    for (text, expected) in sizes {
        assert_eq!(parse_size(text).unwrap(), expected);
    }
    assert_eq!(parse_size("1152921504606846975.0").unwrap(), (1 << 60) - 1);
    for text in [
        "",
        "MB",
        "-1",
        "1.5",
        "1,500MB",
        "5 parsecs",
        "20EiB",
        "18446744073709551616",
        "0x10",
    ] {
        assert!(parse_size(text).is_err(), "{text:?}");
    }
    assert_eq!(
        "1KiB:2:1k:3".parse::<Pattern>().unwrap(),
        Pattern::new(1024, 2, [(1000, 3)]).unwrap()
    );
    assert!(
        ["5", "1:2:3", "1:"]
            .iter()
            .all(|text| text.parse::<Pattern>().is_err())
    );
    for (text, expected_ms) in [("0", 0), ("1.5", 1500), ("250ms", 250), ("1m 30s", 90_000)] {
        assert_eq!(
            parse_duration(text).unwrap(),
            Duration::from_millis(expected_ms)
        );
    }
    for text in ["-1s", "1h30", ""] {
        assert!(parse_duration(text).is_err(), "{text:?}");
    }
}
