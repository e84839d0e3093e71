! Prints the mean of the first level of the variable thetao(lon, lat, level, time) for each time step.
!
!   gfortran surface_mean.f90 $(nf-config --fflags --flibs) -o surface_mean
!   ./surface_mean MOUNTPOINT/ocean@v1/day-01.nc
!   ./surface_mean "$URL/ocean@v1/day-01.nc#mode=bytes"
program surface_mean
  use netcdf
  implicit none
  character(len=4096) :: path
  integer :: file_id, variable_id, dimension_ids(4), lengths(4), axis, step
  real, allocatable :: level(:, :)

  call get_command_argument(1, path)
  call check_status(nf90_open(trim(path), nf90_nowrite, file_id))
  call check_status(nf90_inq_varid(file_id, "thetao", variable_id))
  call check_status(nf90_inquire_variable(file_id, variable_id, dimids=dimension_ids))
  do axis = 1, 4
    call check_status(nf90_inquire_dimension(file_id, dimension_ids(axis), len=lengths(axis)))
  end do

  allocate (level(lengths(1), lengths(2)))
  do step = 1, lengths(4)
    call check_status(nf90_get_var(file_id, variable_id, level, start=[1, 1, 1, step]))
    print *, sum(level) / size(level)
  end do
  call check_status(nf90_close(file_id))

contains

  ! Lost bytes arrive here as an error. A program that ignores the status uses stale values.
  subroutine check_status(status)
    integer, intent(in) :: status
    if (status /= nf90_noerr) error stop trim(nf90_strerror(status))
  end subroutine check_status

end program surface_mean
